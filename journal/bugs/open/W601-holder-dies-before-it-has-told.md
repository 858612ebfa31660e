# W601: a payment is denied if its holders die before they have told of it

- **Kind:** Wrong answers
- **Summary:** If all holders of a payment go for good within seconds of a link's start, others can deny the payment, though a hash had differed. It is lost unless one of their folders is imported.
- **State:** open. [A lost site's backlog](../../decisions/lost-sites.md) is mended. **The promise that all which a peer has shown stays owed is still not kept:** a differing hash alone leaves no gap, where 0.2.1 kept a debt.
- **How it shows:** In the search of `stories/losses.rs`. Its worlds from seed 3,000,000 lose a holder with five or ten of its peers. Of the first 2,000, gaps deny in 153 and debts (`94cdde53`) in 172, mostly since the holder had shown nothing. Debts get seven of the 153 right:

  | Seeds | Cause |
  |---|---|
  | 3001612 | The holder has over 1,024 in the stamps that differ, the node has all its samples, and other payments make up each count. That looks just like a peer which is merely behind |
  | 3001620 | The holder has restarted, and the lost were stamped ahead into the flood's slices at the link's start. No probe covers those, so its first samples leave them out |
  | 3000130 | A dialler goes within a tick of its first pull, with a backlog that is stamped ahead |
  | 3000148, 3001444 | A dialler with a capped upload falls silent, and its payments are denied within a second. By reading it is still a stranger, which need not answer. Not traced |
  | 3001389, 3001473 | A circuit, and a clock that is 10 minutes ahead of a lifetime of 70 s. Not traced |

- **By reading:** Samples also still decide on an old link, and where another linked peer has a backlog that is not the same one.
- **Not this bug:** In 600 worlds of wiped nodes that restart and pause beside a slow holder, debts deny in seven, and gaps in those and two more. In one of the two, the holder's link had ended before its greeting. In the other, the node is three links from a gap whose 30 s are over. [The promises](../../../docs/promises.md#what-ready-means) except both.
- **Test:** `protocol: nor_should_it_in_any_world_that_debts_got_right` is expected to fail. It has the seven.
