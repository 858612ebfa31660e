# Bad disks, lost power and wrong clocks, without root

**Status:** current.

- **The problem.** A kill leaves the page cache, so the test network could not see a missing sync. Nor could it fill a disk or move a clock.
- **The choice.** A hidden command runs the real node with a disk and a clock that the test controls. That disk can undo unsynced writes, as a loss of power does.
- **The number.** In a node built to say OK before its sync, 15 kills showed no fault, and 15 such losses of power failed the check of durability 73 times.

## Where the faults live

Only the last of these was built. The others were reasoned about.

| Option | Why not, or why |
|---|---|
| FUSE, `dm-flakey`, a small tmpfs, time namespaces | They need root or a kernel feature, and a time namespace does not move the wall clock |
| `LD_PRELOAD` | Tests the shipped command, but needs a C library built for each system, and fails with a static one |
| Flags on `tidewire node` | An operator could set them |
| A hidden command that hands the real node a wrapped disk and clock | The node already takes both as arguments. Only nodes that need it run it |

The wrapped disk writes through and remembers each file's last sync. At a loss of power the process itself stops all
writing, undoes some or all of the rest, and kills itself. Holding writes back in memory would have been simpler, but could
never tear one, and would have made every kill a loss of power.

**Does it catch anything?** With the wait for the sync taken out of `api/submit.rs`, 15 kills lost nothing, and 15 losses of
power broke `durable` 73 times:

```sh
tidewire-lab testnet --nodes 5 --rate 1000 --duration 15s --warm-up 1s --seed 1 --set load.skew=0 \
    --set "fault=[{kind='power-loss',every='3s',lasting='500ms',count=3}]"
```

## What the first runs found

These were faults of the first design. All had `--nodes 20 --outbound 6 --seed 1`, on a machine that was busy with other work.

- **A woken node was ready at once**, lacking 1,785 transactions (`coming-back.toml --rate 700`, one node for each fault).
  It went by probes from before its pause. It now forgets them, and ignores new ones until the stamps from the end of the pause are old enough to be compared.
- **A restarted node was ready after 0.2 s**, lacking up to 85 (`durability.toml --rate 700`), in 35 of 72 restarts. My guess
  was a false alarm, since the checker asked for what most nodes held when the node was ready, which includes other faults'
  backlogs as they spread. It now asks for what most held when the node came back. That is fairer, and changed nothing: 34
  and 37 before, 35 after. Nodes that came back together lacked the same transactions, so they were probably going by each
  other's word. A node now waits 2 s after its first link, and 1 of 72 is left, lacking 8. Readiness goes by counts, in which
  what only this node holds can cancel what it lacks; that is the likely cause. Since `9454251` and `d79f078` a node that
  is just back also goes by its digests.
- **A slow disk said `busy` after 2.09 s** at p99 (`bad-disks.toml --rate 1000`, one disk of 0.7 Mbit/s), because that is how
  long the node waited for a sync. With 900 ms, and 700 for newcomers, it is 930 ms. The price is that a real disk which
  stalls for a second now turns clients away.
- **A surge was taken in for far too long**: 900 tx/s for 20 s, on a network that carried about 250 (`overload.toml --rate 140`
  with a fifth of the caps). Some had not arrived 70 s later.

A later review undid that change to `ready`. It had loosened a check after a failure, and when most nodes were down together
it asked for next to nothing of what they had missed. The checker again asks for what most hold when the node is ready. It
excuses only what a fault had kept at its origin until under 3 s before, which is the time that anything new is given.

Two alarms were the checker's own. It blamed a node for saying `busy` between a failed sync and its exit. And it looked at a
node's clock only when a submission was sent and answered, so it missed a jump that began and ended while a child waited.

## Clients that stamp anew

A short `churn.toml` (`--rate 200 --duration 100s`, `max_clock_error` 10 s) left 1.5% of transactions unaccepted, because
clients gave up at `clock`. A like run now leaves 0.17%. A child names its parent's old ID, so it is wrapped anew too, when
it hears `missing_parents`. The simulator must know every transaction beforehand, so its clients only try another node.
