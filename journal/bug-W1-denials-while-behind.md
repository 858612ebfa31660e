# W1: a node denied accepted payments while it said itself that it was behind

- **State:** fixed.
- **How it showed:** After a pause, a cut, a full disk or an overload it answered 404 and `clock`, and passed off digests as whole.
- **Cause:** Having caught up was latched for the API.
- **Fix:** One rule for W1 to W8, H5 and H15, in `repair/readiness.rs`: a node denies, and says that it is ready, only while it has [present proof](../docs/promises.md#what-ready-means) that it is whole. Nothing is latched.
- **Test:** `node: absence.rs`; `protocol: absence.rs`, with stories of random faults; the case `paused_node_denies_what_it_missed`.
- **Cost:** A new message, Doubt, and two small files. And time in which the answer is 503. These are from one run of four or five real nodes, 20 ms apart, at 500 tx/s, until `/readyz` was next seen at 200:

  | After | 503 for |
  |---|---|
  | A start together | 0.9 to 1.2 s |
  | A pause of 0.3 to 1.9 s | 0.4 to 0.6 s. Reads wait that out, for up to 1 s |
  | A pause of 2.5 to 13 s | 3.3 to 5.3 s |
  | A cut of 1 s | Not at all |
  | A cut of 5 to 25 s | From at most 2.7 s into it, until 3.3 to 5.8 s after it |
  | A restart, with an old, empty or damaged folder | 3.2 to 5.3 s |
  | The same with half of the clients' clocks up to 130 s wrong, at 1,000 tx/s | 35 s, and 17 s after a partition |

  What a liar can do follows from the rules, and [the threat model](../docs/threat-model.md) lists it. An outbound peer that claims and delivers nothing makes each return last 30 s for `/readyz`, and stops denials of
  older stamps for a `ttl`, even if it leaves. With one valid old transaction in 30 s it holds `/readyz` as long. An inbound peer that delivers nothing changes no answer of a node that has caught up.
- **Failed attempts:**
  - Knowing a backlog by counts alone. After an even split both sides hold as many, and real nodes stayed ready through a heal of 300,000. A thousand old ones a second from one peer now count too.
  - One list of open ranges for pauses and absences. A hundred simulated nodes that stood still for 250 ms every few seconds never became whole.
  - Believing any peer that doubles a node's history. One stranger could then have taken a young network out of service.
  - Comparing every second while a backlog is still coming. On a line of 160 kbit/s that doubled the fingerprints, and a heal took 760 to 870 s in place of 620.
