# Letters of payments that were delivered

**Status:** current. It amends [letting-go](letting-go.md) and [hearsay](hearsay.md).

**The problem.** Three cures of losses made a node file whatever it could not rule out, and testers found four histories in which that was somebody else's payment, or a delivered one (W1476 to W1478, and W1482).
A letter is paid again, so each is a wrong answer. The rule now is: **a letter needs a payment that may have had this node's OK, and a peer that may lack it.**
No one place can apply that, since the four lacked different evidence. Only the chosen designs were built. The others were ruled out by the histories given here.

## Which of the log's last payments may have had an OK

A kill in the middle of a sync leaves the same files as a folder that has gone back to that moment. In the second case the OKs were given.

| Option | Verdict |
|---|---|
| Write where the log ended, and take a log that ends there for a kill, as the tester proposed | A folder that goes back to the last sync of a run loses that sync's payments |
| Pledge only up to the pool's watermark, and write the pledge just before that moves | Exact outside prepared space, and it saves a write. But a busy gateway is in prepared space, where the watermark is not synced. A volume that drops its cache without a reboot would lose OKs. It is used for 0.2.1, which has nothing better. **A wrong guess** was that this ends W1478: peers' questions move the watermark too |
| List the own positions in the head | 22 B were free at worst. Some 50 runs fit in the usual head, and a slow disk has more |
| A file of its own for them | One write, and exact. But every command that reads a folder would have to know it |
| **Write their rows ahead of the log, where they will lie in the book** | Chosen. After the sync only the head changes, so no more is written than before. 0.3.0 does not read that far |

- **A wrong guess:** that a repeat could be listed whenever it comes. An earlier head may have taken it for a peer's, and a loss of power may bring that head back. Such a repeat has a sync of its own.
- **Found on the way:** a kill between a rewritten book and its head left only the outline, whose range has peers' payments too. They are now one write.

## A peer of 0.3.0

| Option | Verdict |
|---|---|
| Count only the receipts that a client has waited for | Exact, and chosen for those. Most payments have no such client |
| Count the others if the peer is not full a moment later | An orphan has the same receipt, which is L1200 |
| Ask for all receipts as for a waiting client | A sync for each batch, and receipts are the clock of the uplink |
| **Ask about their IDs each 200 ms, on the terms that make a peer sync** | Chosen for the others. Both earlier releases answer that, and only for what they have admitted |

## A leap that may be a reboot

| Option | Verdict |
|---|---|
| File only once most former peers are back | The count lapses with a lifetime, and then the half that stayed passes for all |
| File only once a peer has been told the time | After a power cut at a whole network none has, for a lifetime. The site's payments would go without a letter |
| **File once the node is told the time, or meets a peer that is no replica and came after those stamps had expired** | Chosen. Until then a right clock would have brought them to nobody else |

All filing waits meanwhile, and not only that of delivered payments. Otherwise the pledge would need a second record of how far it has filed, and of which.
What is left are two pairs of histories with the same records: [W1478](../bugs/open/W1478-upgrade-files-relayed-payments.md) and [W1801](../bugs/open/W1801-newcomer-after-a-second-reboot.md). In each, to file nothing is a loss.
