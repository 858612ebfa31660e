# A word is worth what its speaker was told

**Status:** current. It amends [clock-rules](clock-rules.md) and [time-service](time-service.md).

**The problem.** A tester who had not written the arguments of [L10](../bugs/open/L10-one-wrong-clock.md) and [W265](../bugs/open/W265-lone-reboot-serves-the-expired.md) found six forms in which the node had evidence, and one false alarm.
Two needed a design. The node took any peer's word for the time ([L1550](../bugs/closed/L1550-untold-nodes-tell-each-other.md)), and let any later word take back all earlier ones ([W1551](../bugs/closed/W1551-pause-files-the-whole-pool.md)).
Only the chosen designs were built. The others were rejected by the histories given here.

## Who can tell the time

A site that boots without its uplink reads the same as a network that reboots and has lost the rest for good. So there has to be a way out, and the question is when it opens.

| Option | Why not, or what it costs |
|---|---|
| Only a told or synchronised peer of another boot counts, as the tester proposed | A network on one machine with no time service never accepts again. Two machines behind one power cut have different boots and the same stale time |
| Hearsay counts once all seeds have answered | One dead seed delays every reboot, and peers that were discovered do not count |
| A node that takes hearsay is then told | A dialler whose only peer is the stale gateway lacks nobody. It would be told, and tell the gateway |
| A node is cut off if any of its peers says so | Two nodes keep each other in that state after the cause has gone |
| A new value of Keeping, and no new message | An untold peer would confirm no step for a lifetime, so a corrected node would serve what has expired |
| **Hearsay counts once over half as many peers are back as voted before the boot, and those say the same of themselves. Otherwise after a minute, and then it confirms nothing** | A minute of `busy` with half of the peers or fewer. A node two hops behind the one that lacks its peers does not wait |

The count was there already: each saved word has its number of voters. Links between two listeners can come back the other way round, so a listener counts in either direction. A mere dialler does not stand for an outbound peer.
The first draft read that count from the present words, which with a `ttl` of 30 s lapsed before the minute was over. It is now taken at the start.
The minute is a guess at an uplink's delay. A longer one would only turn more dead letters into refusals.
Hearsay ends after a lifetime, or a network with no time service would doubt its own OKs for good, and file them after each reboot.

A node of 0.3.0 sends no footing, and counts as told. So a mixed network accepts as it did, and has the old bug beside such a peer.

## What a later word takes back

A dead letter is paid again, so a false one is no harmless excess. Each bound removes another kind.

| Bound | Without it |
|---|---|
| Only what was accepted since most peers last agreed, counted against the most that have lately voted | A pause of ten minutes files ten minutes of two-hour-old payments |
| A peer's step counts only if it has a vote, and the node's time leaps as far | Any stranger's step, and then any reboot, files what expired meanwhile |
| Only the node's own OKs, by a bit for each position | Peers' traffic with the same stamps is filed, at each node |
| Only what the leap left under 30 s | A first node that was three minutes behind files all that it has accepted, though that spreads for two hours |

- **A wrong guess:** that the first bound is safe by itself. A peer that was frozen too goes on agreeing once the dead links have closed, and a site whose clocks were always wrong agrees all along. So the agreement must be of most former voters,
  and a peer that still tells the old time 3 s after the later word puts everything in doubt again.
- **What it gives up:** a node that moves, with no overlap, from peers that share its error to right ones reads just as after a freeze. It no longer files what those peers had confirmed. Telling the two apart would take the peers' keys in the clock, and a freeze can change the peers too.
- **Not saved:** the bits. They were taken to be 6 MB for two hours at 7,000 a second, which was [wrong](../bugs/closed/T1802-gateway-keeps-memory-for-each-ok.md), and the record is written far more often. After a restart all with the stamps in doubt is filed.
- **A mistake in the first draft:** the pool keeps doubted stamps until the filing has passed them. With nothing to file it never did, and a full pool would have deleted nothing for a lifetime.
