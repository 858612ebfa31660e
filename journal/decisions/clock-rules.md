# A life is measured only by a clock that somebody has witnessed

**Status:** current, but for what [time-service](time-service.md) changes in rules 2 to 4, and [hearsay](hearsay.md) in rules 1 and 2.

- **The problem.** [L10](../bugs/open/L10-one-wrong-clock.md), [W11](../bugs/closed/W11-stranger-revives.md), [W106](../bugs/closed/W106-expiry-waits-for-wrong-peers.md) and [W181](../bugs/closed/W181-second-boot-in-1970.md) each had a proof that no fix was possible.
  Each proof rested on our own contract: a node with no peer must accept, a payment must be gone on time, and the only answers are 200 and 404. A trial then found two more losses with default settings.
- **The choice.** Where two histories give a node the same inputs, keeping a payment comes before expiring it on time, and a refusal before a wrong answer. [The range of credible times](trusting-the-clock.md) stays, and gains four rules.

| Rule | Its case on real nodes fails at `c1710f9c`, and passes now | What it costs |
|---|---|---|
| 1. A node that knows of others is `busy` until a peer has told it the time since the boot | `stale_clock_accepts_before_the_seed_answers` | One that boots during a cut takes nothing |
| 2. At a node that was never told, a reboot's downtime counts as a step of the clock | `lone_node_counts_a_reboots_downtime` | A lone node may [serve a payment tomorrow](../bugs/open/W265-lone-reboot-serves-the-expired.md) |
| 3. Peers that were stepped too confirm no step | `nodes_stepped_together_confirm_each_other` | Nodes on a machine that has slept serve what expired meanwhile, for the life that it had left |
| 4. What has expired by the latest credible time gets 503, unless most of two or more outbound votes settle the time | `expired_is_served_on_one_peers_word` | One wrong clock of three makes the others refuse what it calls expired |

Nothing is new on the wire: a peer already said whether its expiry lagged its clock. A peer of `c1710f9c` no longer says that to this release, and so counts as stepped.

## Options, and wrong guesses

A trial patch had the same four rules. These are the differences.

| Question | The trial | Now | Why |
|---|---|---|---|
| Was it told? | Inferred from which words of peers were left | One saved value: never, before the boot, or since | Words lapse after a lifetime, and are outvoted. A node that was cut off for longer would have become `busy` at a restart, and have stopped counting downtimes |
| Who confirms a step? | Nobody, while half of all links were stepped | Most votes, each of which must show the new time and not have been stepped | Strangers had a say in the first, and one unstepped peer of three could confirm |
| Whose later time withholds? | Only that of most votes | That of half too | The node may share its error with the other half |
| A clock that is outvoted | Withholds living payments | Serves by the time of two or more outbound votes | Otherwise a fast clock keeps payments from their payees (`fast_clock_deletes_though_all_peers_refute_it`) |
| A misdated stamp, before it is told | `clock` | `busy` | By a stale clock, every right stamp is hours ahead, and may be a repeat's |
| The reason for `busy` | Hid why the dial had failed | Gives both | |

- **A submission waits for the first peer,** for the node's first 0.8 s. Otherwise every script that starts a node and pays would meet `busy` once. On loopback such a first OK took 0.2 s.
- **Rule 1 was too wide.** A listener that is given a list of seeds with its own address, and starts first, accepted nothing, which the conformance checks forbid.
  It now counts as the first of its network, if it has never had a peer, has reached itself, and reaches no other. That widens the first form below: a load balancer that leads a new node back to itself does the same.
- **A 503 was expected to reach every listing.** A stream had sent its 200 by then, and was broken off before its first line. One that starts at the beginning is now refused first.
- **To let only unstepped peers withhold** would keep a network of three serving beside one clock that jumps. It was not built: a right peer says that its expiry lags as soon as our wrong clock holds that back, so we would serve what has expired.
- **Rejected in the trial:** refusing while `adjtimex` says "unsynchronised". It said so on the test machine, so the README's lone node would have accepted nothing.

## What is left

[L10](../bugs/open/L10-one-wrong-clock.md) and [W106](../bugs/closed/W106-expiry-waits-for-wrong-peers.md) have the rules that were added since, which narrow these. In each row the node and its client read and hear exactly the same in both histories.

| Form | One history | The other | Expected to fail |
|---|---|---|---|
| A network of one | Its clock is three hours behind. It accepts, is rebooted with the right time, and gains a peer. The payment is minutes old, and must spread | Its clock is right, and it is down for three hours. The payment must be gone, and no peer may take it | `and_should_reach_the_first_peer_of_that_node` |
| A machine that is frozen with its client | It wakes three hours behind, with dead links. It must refuse, since that stamp has expired everywhere | Its links have just been cut. It must accept | `a_machine_that_was_frozen_should_accept_nothing_before_it_has_heard_a_peer` |
| Most peers share one wrong time | The node is right, and two outbound peers are an hour behind. What expired in that hour must not be served | The node is an hour ahead, and they are right. That is alive, and its payees must get it | `a_node_should_serve_nothing_expired_though_most_peers_share_a_wrong_time` |
| The same, for a loss | A node and its peers are all three hours behind, and a reboot puts them right. Its payments must be kept | All are right, and are down for three hours. They must be gone | `a_reboot_that_puts_all_clocks_right_should_shorten_no_life` |

To refuse in the first two would stop a lone node, or make every OK wait for a peer. To relay what has expired would let anyone revive anything. The node logs and counts what the correction expires.
