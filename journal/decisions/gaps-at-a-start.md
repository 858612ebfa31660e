# The gaps that a node starts with

**Status:** current.

**Problem.** A stop has to save what peers have just shown ([W1474](../bugs/closed/W1474-clean-stop-forgets-an-announcement.md)). But a listener that starts with a gap has all its peers refuse digests until that ends.

The figures are the digests that healthy nodes refuse in `ordinary_life.rs`, in percent, on seeds 1 to 6. Any change draws each seed anew, so only the means tell much.

| | Seeds | Mean |
|---|---|---|
| A stop saves nothing new | 9.4, 5.4, 9.3, 12.3, 14.4, 12.8 | 10.6 |
| It saves all, as if each link had ended | 19.7, 8.1, 11.8, 18.9 | 14.6, for 9.1 on those four |
| **It saves what ends by arrival:** announcements, samples and counts | 10.3, 7.3, 9.8, 16.4, 11.7, 16.4 | 12.0 |
| That, and (a) | 11.0, 5.9, 13.3, 11.2, 5.8, 4.2 | 8.6 |
| That, and (b) | 10.1, 7.3, 7.1, 17.5, 14.4, 14.9 | 11.9 |
| **That, and both** | 8.4, 5.9, 13.3, 14.6, 7.3, 4.7 | 9.0 |

- **Why not all.** A stopping node admits nothing and compares with every peer, so all its hashes differ. The next run pulls the rest in another order, which defeats [the guess](all-that-was-shown.md#fingerprints). That leaves [W1830](../bugs/open/W1830-last-seconds-before-a-crash.md).
- **(a) Until a node has first caught up, a gap whose peer is back is not held against others,** if payments could end it and no backlog is awaited. The node's doubt speaks for that peer, as for one that it meets for the first time.
  Most refusals came in the 3 s that covering such a peer takes.
- **(b) Each range in which a returned peer is covered leaves its gaps at once.** They used to wait for a cover of all stamps, asked for after the last departure of any peer. A dialler's gap outlasted its return by 10 s so.
  It shortens those episodes, and gains nothing in the mean.

**What is left** is mostly a single slice of about 30, of which a dead peer held all but three or more, in no order that the node knows.
