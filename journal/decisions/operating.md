# Trying the runbook and the alerts

**Status:** current.

- **The problem.** A runbook that has never been tried is a guess, and so is an alert that has never fired.
- **The choice.** Carry out each procedure on real nodes, and raise each alert from a node that really has the fault.
- **The number.** Eight drills found three faults, of which one lost payments. Nine of the twelve alerts of that time were raised by real faults, in a test of 28 s.

## The drills

Four listeners on loopback, dev profile, on a machine that was busy with other work. Single runs.

| Drill | How | What happened |
|---|---|---|
| Upgrade | Restart each in turn with a newer build, while `tidewire submit` sends 1,000 tx/s with all four as `--api` | Each was ready again in 2.8 to 7.0 s, and one was then put back. All 30,000 were accepted, and the digests agreed. Old and new were a few commits apart, there being no earlier release |
| Full disk | A tmpfs, filled under a running node | `busy`, with the reason. It could be restarted while full, and was ready within 2 s of room being made |
| Damage | 8 KiB of noise in a sealed segment | `verify` counted 20 lost, and so did the node. It had them back within a second of reading its pool |
| A large pool | `verify` after `cargo run --example fill -- DIR/pool --count 5000000` | 2.2 GiB in 7.3 s, from memory |
| Newer format | Edit `format` | Refused; every file kept its size and time |
| Starting afresh | Remove `pool/` | 60,000 fetched in 3 s |
| Wrong clock | libfaketime, three hours each way | See below |
| TLS | The guide's nginx block | The token, a batch of 4 MiB and the live stream all passed |

## The three faults

**Progress was wrong.** Catching up on 125,001 transactions, the status ended at "54%, 125,001 of 227,324". The backlog is
what the last probes showed, up to 4 s earlier, so all that had come since was counted twice. Now what has been fetched
since each probe is taken off its figure. Readiness still waits for a probe.

**"The node has no peer" was no help**, and it is the first thing that a new operator meets. It now goes on with why the
last try failed: a refused connection, or another `ttl`.

**A node whose clock is wrong by more than `ttl` accepted what it could not deliver.** Three hours ahead it said that it was
ready, and its peers would not take the payment. Three hours behind, the payment never arrived, and was gone once the clock
was put right. A client that stamps by the node's clock does not notice. The status, the log and an alert now tell of it.
Refusing clients is the cure, but at first seemed to let lying peers switch a node off. It does not if it takes *all* the
outbound peers to say so, which became the rule, until [a vote](trusting-the-clock.md#who-votes) replaced it.

## What the drills led to

**One limit on the log, in its formatter.** The driver had a rate limit for each of three warnings; the store and the
sockets had none, and every new warning would have had to remember one. Now each place in the code has five lines and then
one a minute. One limit for the whole log was the other option, only reasoned about: a noisy peer would use it up, and
hide the line about the disk.

**Rates are worked out by the node**, from a sample each second. `tidewire status` could have asked twice and subtracted,
but would then take seconds, and could not know how far catching up had come before it was run.

**Metrics are written by hand**, in 80 lines. The library that we used writes only OpenMetrics, where a counter's help is
filed under its name without `_total`, and `promtool check metrics` in Debian reads only the older format. We were
already copying plain integers into the library for each scrape, so dropping it lost nothing.

**Alerts are tried on nodes that have the fault.** A rule's unit test feeds it series that the same person made up, so it passes with a
misspelled name. `deploy/tests/check.py` starts a node for each fault, and takes 28 s on two cores. Nine of the twelve
alerts are raised that way. The other three need many minutes or heavy traffic, and have unit tests, with their series
looked up in the real Prometheus.

**`verify` changes nothing.** A `--repair` would be a second way to rewrite segments, and a running node already fixes
whatever it reads. So the runbook has it read everything.

**Licences** are checked by cargo-deny, which took 201 s of CPU to build without optimising. Its first run found an MPL
crate, brought in to find the user's data folder. Two lines do that now.

## Not tried

The unit has not run under systemd. It passes `systemd-analyze verify`, its exposure is rated about 1 of 10, and every system
call that a traced node made is within its filter. The dashboard's queries have all run, but Grafana has not drawn it.
