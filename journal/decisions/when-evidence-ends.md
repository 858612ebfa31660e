# When evidence ends

**Status:** current.

## The problem

A node knew that a peer held more, and later denied it. Quotas and timers had dropped what it knew: [W293](../bugs/closed/W293-names-beyond-the-quota.md), [W294](../bugs/closed/W294-proof-of-a-new-dialler-lapses.md),
[W295](../bugs/closed/W295-diallers-backlog-lapses.md) and [W155](../bugs/closed/W155-more-worlds-that-fail.md). Each timer had been added to end a refusal.

## The rule

| What a peer has shown or named ends when | Where |
|---|---|
| It has arrived, or expired | `Debts::prove`; `Named::arrived` and `review` |
| That very peer is back without it, or says that it has nothing to send | `Debts::settle_with`, `Named::write_off`, `Deliveries::has_disowned` |
| The operator says so | `tidewire forget` |

A full quota makes it coarser: a name becomes its slice, and fingerprints become their span.

Timers still end what is no first-hand evidence: a stranger's claim that no client has asked about, the wait for a peer that had shown nothing, a departed peer's own doubts (10 s), and what may lie beyond a full peer (20 s).

## Getting the refusals back down

Removing the timers cured every case at once, and broke two stories about refusals.

### Diallers that live on elsewhere

In `tumult`, eight nodes suffer three faults at a time. Nearly every debt that stayed was a dialler's. That was alive and had other listeners, and a listener cannot visit a dialler.

| | Seeds of 24 that end with a node refusing |
|---|---|
| `16d6c9c3` | 1, which was [T198](../bugs/closed/T198-wait-outlasts-a-wrong-clock.md) |
| No timers (`dc172396`) | 10 |
| And diallers call back (`322a3148`), with T198 fixed | 1 |

Having the listener dial the address that a dialler advertises was rejected unbuilt. Anyone could then become an outbound peer by leaving a debt.

How long to stay took four tries. They were judged by the story of a rolling upgrade, which demands that no extra link is left after 14 s, and by the first two seeds of `tumult`.

| A callback stays | Result |
|---|---|
| Until it has compared, and the listener has no caveat or has had 10 s (`322a3148`) | Visits piled up: eight of twelve nodes were on one |
| The same without comparing (`25b888e8`) | Still too long. A wrong guess: each dialler sat out its 10 s for the debt of another, which was sitting elsewhere |
| While the listener probes it (`7faf3387`) | A probe shows that there is a debt, and not that it has ended |
| While the listener says `Owed` (`543ae91c`), and with no delay of 10 s before (`04882ee1`) | The upgrade passes |

Seed 1 of `tumult` failed with the last two, and late probes were wrongly blamed. Its dialler had been wiped, and had lost its list.
Asking diallers for snapshots (`fa3e9ae8`) did not prove that debt, and was undone. A node with a new folder now calls back its seeds. If its listeners were others, it counts as gone for good.

With callbacks during a heal, new payments took 10.06 s at p99 in `sole-holder-restarted.toml`, where 10 are allowed. They now wait until half of the outbound peers are whole, and that passes. It is one seed, so the cause is not certain.

The heal with an eighth of a core then missed its 30 s by under 10 ms. Visits to debtors now wait while a backlog is coming, and it passes. That test is marginal: with slightly less processor time, four seeds took 28.3 to 32.1 s on `16d6c9c3`, and 29.0 to 30.6 s just before this change.

`an_even_split_heals_with_each_body_sent_once` had one duplicate among 240,000 deliveries. No visit was under way then. But two needless callbacks, for links that had made way as they came up, had shifted the run's timing 37 s earlier.
Such links no longer cause one. The duplicate itself was a pulled payment of 4.7 s, and that race was not traced.

A node that has held nothing calls nobody back, since it can have shown nothing. That was added when a story without payments counted one link too many.

### Buckets with a busy slice

A listener dies while wallets fill one slice. So many of ten such deaths left a node refusing:

| | |
|---|---|
| `16d6c9c3` | 0 |
| No timers | 10 |
| And diallers are asked for parities | 5 |
| And a busy slice's fingerprint replaces its bucket's | 5, so that was undone |
| Parities of the whole bucket instead | 0 |

Asking about every bucket with eight in flight in one slice made a payment under siege take 7.8 s, where less is allowed. Now one slice must have most of what is in flight there.

## Ordinary life

30 real nodes at 300 tx/s for 11 minutes, with churn, a rolling restart, a cut and a surge. One run each, in the dev profile on four crowded cores. The last row also needs every peer's "no", and has the first form of the callbacks.

| Build | Seed | Refused: fresh 404s | Old 404s | Digests | 404s for older OKs, all within 10 s of a heal | Nodes refusing at the end |
|---|---|---|---|---|---|---|
| `16d6c9c3` | 1 | 0.4% | 0.4% | 1.9% | 3 | 0 |
| | 2 | 1.3% | 0.5% | 3.5% | 1 | 0 |
| | 3 | 0.7% | 0.6% | 2.3% | 13 | 0 |
| No timers | 1 | 0.4% | 0.5% | 2.8% | 0 | 0 |

One run says little about a cost that comes by rare deaths. An [earlier trial](../bugs/closed/W155-more-worlds-that-fail.md#every-difference-is-kept) of a part of this rule refused 39% of digests, at twice the load and with more churn.

## What it costs

- A peer that is no stranger, and goes for good while it differs, can leave stamps unproven until expiry ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)). A hostile dialler can do so on purpose, once it has delivered one payment.
- One brief link to each former listener, and about 25 dials in two hours if that does not answer.
- One new message, `Owed`, which earlier releases skip, and `call-back` lines in `state`.
