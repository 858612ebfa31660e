# Dead letters

**Status:** current, but that a full disk now does hold deletion up. [A later decision](letting-go.md) has that.

A node that was cut off for a `ttl` deleted what it had accepted, and said nothing ([L472](../bugs/closed/L472-cut-off-nodes-payment-expires-without-a-word.md)). A payment stamped by a clock that was hours behind fared little better ([L10](../bugs/open/L10-one-wrong-clock.md)).
Now what expires in [the pledge](pledge.md) is copied to files of its own, logged, counted and alerted on. [The runbook](../../docs/runbook.md#dead-letters) has the command.

| Option | Verdict |
|---|---|
| Deliver it late, or stamp it anew | No. `expired` is final, and a payer pays again on that word |
| Answer `busy` once something has waited long | No. A node that is cut off must accept, and the first payment is lost all the same |
| Keep it in the pool | No. It holds up the deletion of all that is stamped later, which is why what a leap had cut short went once the pool was four fifths full |
| Copy each payment once it has had no receipt for 9 s | Not built. It doubles the disk of a node that is cut off, for payments that nearly always get through later |
| **Copy it when it has expired for certain** | Chosen. Deletion waits for that, by a fifth of a second as a rule |

## The choices within

- **For certain, and not when it is hidden.** A clock that was ahead hides living payments, and a payer would be told to pay again. So after a reboot, letters wait for a peer's time.
- **A network of one has none.** Its followers are its whole audience, and every payment would raise the alert. A listener that nobody has dialled does have them, since it may be a first node or a wiped one.
- **What a leap has cut short is a letter whatever peers have confirmed,** since they may have shared the wrong clock. It is filed when it expires, so it no longer matters that a full pool then deletes it. That list can include peers' payments.
- **The bound drops the oldest.** To refuse the newest would let one forgotten outage keep every later one's letters out.
- **A full disk does not hold deletion up,** since that may be what makes room. Up to 16 MiB wait in memory, where a crash loses them. They have been logged by then.
- **Files never change.** A small one is written again under a new name, with the next letters. So `--remove` needs no lock and no route in the API, works on a stopped node too, and deletes only what it has printed.
- **They lie in the data folder itself.** At first they had a folder of their own (`639d8b0f`). The outside check of the promises imitates a loss of power for just two folders, and took that one for the pool. A full disk may have no room for a folder either.
- **Where it errs, it lists too many:** the last fifth of a second's receipts before a kill, the last second's traffic before a loss of power, and peers' payments among more than 32,768 of its own. Each takes a downtime, a cut or a run of quick crashes of a whole `ttl` too.
  `delivered_payments_become_dead_letters` has none under load, through a cut, two kills and an import.

## A stop whose handover reached nobody

It exits with 0, as the contract says of every clean stop, and logs a warning. That is no loss and no wrong answer: the status claims nothing of delivery, and only `tidewire import` lets a pool be removed.
What no peer holds stays in the pool and in the pledge. The next start relays it, or files it as a dead letter, or notices that the pool has gone.
Another status would have supervisors restart a node that was told to stop, and fail the stop of the last node of every network.
