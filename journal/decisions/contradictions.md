# Where the documents contradicted each other

**Status:** current.

A review of `9969ad98` found 33 places where one page promised less than another, or than Kestrel's contract or brief. The stronger wording stands in each.
Either the code was mended, or the promise is marked as broken and its bug is a [known issue](../../README.md#known-issues). To list a bug is not to fix it. A later review found [thirteen more](more-contradictions.md).

| The stronger promise | What another page said | Now |
|---|---|---|
| A fault never costs a right answer | A node may deny what it was told of | Only four exceptions are left, which no node could know. The other five are bugs: [W48](../bugs/closed/W48-backlog-that-comes-by-other-peers.md), [W184](../bugs/closed/W184-what-a-dialler-has-shown.md), [W185](../bugs/closed/W185-doubt-fades.md), [W186](../bugs/closed/W186-last-seconds-are-denied.md) |
| What a peer has shown is owed until it arrives or expires | Not for an inbound peer, nor once it is back without it | The first is [W184](../bugs/closed/W184-what-a-dialler-has-shown.md). In the second nobody is known to hold it, so it stays an exception |
| `/readyz` is 200 early only after 30 s of nothing | Also while a minority delivers | Broken: [W187](../bugs/open/W187-ready-though-behind.md) |
| A node is ready only with proof | It stays ready without | Broken: [W187](../bugs/open/W187-ready-though-behind.md) |
| A stop takes 5 s | 15 or 16 s, as the rule | Broken: [T38](../bugs/open/T38-stop-on-a-hung-disk-is-late.md), wherever those times are given |
| Starting afresh after a clean stop with no warning loses nothing | A log without a warning proves nothing | Both hold. A clean stop ends in a warning or the all-clear, and only a kill leaves neither. So does a log that hangs, which is [T38](../bugs/open/T38-stop-on-a-hung-disk-is-late.md) |
| `busy` ends within about 15 s | It can take 45 s | Broken: [T12](../bugs/closed/T12-overload-cpu-is-later.md). The 10 s are one scenario's stricter limit |
| `busy` comes within a second | After 15 s if a read hangs | Broken: [T102](../bugs/closed/T102-busy-is-late-while-reads-hang.md) |
| `clock` comes before `missing_parents` | Not for a stamp that grew too old in its wait | Mended: [W165](../bugs/closed/W165-missing-parents-for-an-aged-stamp.md). A node that has not caught up may not say `clock`, and there the parent did not come in time |
| A refuted node is `busy` where it could not keep the promise | The runbook: it accepts nothing. The API's page: it accepts in one case | Both now say what the contract does. In that case nothing can be lost |
| A node with no peers is not busy | It is for 6 s after a silent cut | Broken: [T24](../bugs/open/T24-busy-though-no-honest-peer-hears.md) |
| What has expired is gone within seconds | Up to a lifetime later, and peers can still pull it | It goes by the time that has really passed, so it is not late after a jump. No client sees what is kept for peers, and no node whose clock is right takes it. The rest is broken: [W11](../bugs/closed/W11-stranger-revives.md), [W106](../bugs/closed/W106-expiry-waits-for-wrong-peers.md), [W181](../bugs/closed/W181-second-boot-in-1970.md) |
| A full node catches up as expiry makes room | It keeps what has expired for a stranger, or after a reboot | The first is broken: [N16](../bugs/closed/N16-newcomer-among-full-pools.md). The second ends once peers confirm the time, and without them there is nothing to catch up on |
| `wait=` answers once its time is up | `busy` after 15 s for a client that has closed its side | Mended: [T103](../bugs/closed/T103-wait-of-a-half-closed-client.md) |
| Every payment arrives within 30 s of a heal | If the line can carry it; minutes beside a peer that has long been full | No relay can beat its line. The minutes are broken: [T9](../bugs/open/T9-other-broken-promises.md) |
| It reconciles with each peer every second or so | Every 2 to 12 s | That is Kestrel's outline of a design, and not among its promises. [ARCHITECTURE.md](../../ARCHITECTURE.md#the-idea) says how ours differs |
| One honest link is enough, and nobody is `busy` | It must be outbound, and peers can bring about `busy` | Broken: [T9](../bugs/open/T9-other-broken-promises.md), [T22](../bugs/open/T22-siege-behind-a-thin-uplink.md), [T29](../bugs/open/T29-siege-while-short-of-time.md) |
| It takes most outbound peers to make a node `busy` by the time | One liar can | Broken: [T13](../bugs/closed/T13-one-netgroup-is-outvoted.md) |
| A lie costs time, and never correctness | Lies revive what has expired, and lose an only copy | The first is broken: [W11](../bugs/closed/W11-stranger-revives.md), [W106](../bugs/closed/W106-expiry-waits-for-wrong-peers.md). The second takes an operator who removes the pool on the word of hostile peers alone, which no relay can prevent |
| Slowness closes no link | Links that lag or were given much are closed | The limit of 1 MiB is part of the promise. The reset by a thin uplink is broken: [T100](../bugs/open/T100-thin-uplink-resets-links.md) |
| A sweep waits for 20 s at most | Up to 90 s | Broken: [T83](../bugs/open/T83-starved-node-does-not-sweep.md) |
| No peer starves the others, or takes CPU without bound | Strangers can take a core | Broken: [T26](../bugs/open/T26-strangers-splits-take-a-core.md) |
| Attackers at most double a node's memory | They can have it keep 128 MiB of orphans | Broken: [T9](../bugs/open/T9-other-broken-promises.md) |
| The known issues name every open bug | Many are named only as T9, whose line spoke of attackers alone | Its line names the others too, and its file lists them |
| The README's figures are of this release | They were of 0.1.0 | The README says which release each is of |
| No child comes before its parent | It does in a `partial` listing | Broken: [W51](../bugs/closed/W51-partial-listing-gives-an-orphan.md) |
| Overhead grows by at most 30% | Only under normal traffic | The condition is gone. Broken: [T8](../bugs/open/T8-growth-from-8-links-to-32.md) |
| The API only gains, and each release reads the other's folder | New messages, 503s in place of 404s, refused settings, no way back beside a file in quarantine | No member or endpoint has gone. Those 404s were wrong, those settings could end the node or were misread, and 0.1.0 does open that folder. [The changelog](../../CHANGELOG.md#upgrading-to-020) begins with them. Cursors are broken: [H80](../bugs/closed/H80-cursor-refused-after-going-back.md) |
| `--max-pool-size` is the most that the pool takes | It can be exceeded | Broken: [N33](../bugs/closed/N33-repair-on-a-full-disk.md), [T41](../bugs/open/T41-debts-beside-a-full-pool.md) |
| Change nothing in the folder while the node runs | Files may be put back meanwhile | Both hold: the rule now excepts what the runbook allows |
| A healthy node logs four lines | Its stop warns beside peers of 0.1.0 | That warning is the third of those lines. Beside large pools it is broken: [T77](../bugs/closed/T77-large-pool-gets-no-all-clear.md) |

In the last two of the 33 the contract refines Kestrel's requirements: a parent that has expired is not waited for, and a payment lives for `max-clock-error` beyond its two hours.
