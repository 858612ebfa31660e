# T9: the other broken promises of time, bytes and memory

- **Kind:** Late payments
- **Summary:** Attackers can delay payments, add costs and turn 404s into 503s. Slow nodes and uneven heals also cost more than promised.
- **State.** Open. None of these lost a transaction in the runs below.
- **What you may still see.** Attackers can delay payments beyond 10 s, add to bytes, memory and processor time, and turn 404s into 503s until expiry. Without them, slow nodes delay the others a little, and an uneven heal costs more bytes than promised.
- **How it showed.** They are the parts of [what is broken](../../undefended.md#what-is-broken) that have no file of their own. [The same page](../../undefended.md#what-is-not-defended) lists more, which no attacker has played.
- **Cause.** One for each part. That page gives what is known.
- **Fix.** None.
- **Test.** These, in `lab/sim/tests/known_issues.rs`, are expected to fail. The figures are of each one's first seed.

| Part | Measured | Limit | Test |
|---|---|---|---|
| The bound under siege, with 900 ms more of round trip | 21.9 s at p99 | 10 s | `one_honest_link_is_enough_though_it_is_long` |
| Slow nodes delay the others | p99 from 0.59 s to 1.43 | A fifth more | `nodes_that_are_short_of_processor_time_do_not_slow_the_others` |
| The bytes of an uneven heal | 1.8 for each gained | 1.1 | `an_uneven_heal_costs_little_more_than_it_gains` |
| Overhead among hostile listeners | 78 B | 32 B | `listeners_that_trickle_cost_honest_ones_little` |

The `busy` among distant peers is [T17](../closed/T17-long-paths-pass-for-overload.md).

These have no test.

| Part | Why not |
|---|---|
| Memory under siege, and with a slice that is stuffed with millions; the time that such a slice takes | It was measured on real processes, at sizes that no quick test reaches |
| The processor time that clients' wrong clocks cost | It was measured on a hundred real nodes, and breaks an aim only |
| Faults that follow each other for minutes | It showed in 4 of 100 long runs, by at most 4 s, and has not been looked for again |
| `busy`, by peers that give no receipts | Of the small sieges that were tried, only those showed it whose network is `busy` without attackers too |
| The bound under siege for a client with a wrong clock | Two small sieges with such clients kept the limit |
| The bound under siege over an inbound link; `busy` staged by three in four outbound peers | They were found by reading, and no scenario plays them |
| Minutes for a sweep of a peer that has long been full | It was found by reading, and nothing was tried |
| An upstream peer's floor of 1,024, in place of 64, while a heal strains the node | It is the cost of a fix of [T37](T37-long-heal-collapses.md), and no attacker has played it |
| A heal with a crippled flood | [The recorded seeds now pass](../closed/N11-thin-backlog-heals-late.md), and no other is known |
| Overhead at 70 tx/s | It compares two designs on real nodes, and breaks no limit |

- **Cost.** None.

## Staged marks

Peers that answer late can no longer put a node in [a crowd](../../decisions/crowds.md). But at a node that is short of processor time, or carries 8,000 tx/s, whoever gives an eighth of the flood stamps that are 5 to 12 s old
moves [its mark](../../decisions/the-mark.md) by 8 s. A miss is then repaired that much later. Hostile peers that say that they are late also hold the seats for 4 s each, which delays an honest peer that is late too.
It is known by reading, and has no test that is expected to fail.
