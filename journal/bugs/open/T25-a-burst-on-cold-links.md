# T25: a burst on cold links passes for an overload

- **Kind:** `busy` without need
- **Summary:** In a small network, a burst just after restarts or a cut can bring `busy` to 3 or 4% of submissions.
- **State.** Open.
- **How it showed.** Seeds 19429, 18223 and 3350 of the search, with 3 to 8 nodes whose lines and processors had room, had 54%, 12% and 0.4% of `busy`.
- **Cause.** After restarts or a cut, clients that have been waiting offer several times the usual load to links whose windows are small. Announcements wait for over 1.5 s, though no answer is queued.
  Or a peer that was silent answers again, and all of the silence counts as lag at once. With two or three outbound peers, that is enough for an alarm.
  A node that has just started knows no usual rate, so it reopens cautiously, and retries keep it `busy` for 15 s and more.
- **Test.** `a_burst_on_cold_links_does_not_pass_for_an_overload` is expected to fail.
- **Failed attempts.** Extending [T17's rule](../closed/T17-long-paths-pass-for-overload.md) to short paths whose answers are prompt took seed 19429 to 39%, along with other changes. Counting the wait only from when the window last grew left it at 55%. Neither helped the other two.
- **Other seeds.** 2001571 (8%) and 2783 (2%) are [the uplink's](T3-busy-with-an-idle-uplink.md).
  So is 3001323 (2%), where [no peer heard](T24-busy-though-no-honest-peer-hears.md) a node that still heard them.
  In 3001050 (80%), 2001353 (38%), 2001845 (34%), 3001235 (9%), 3001270 (8%) and 2001002 (2%), every `busy` was for a child with a missing parent that found the room for waiting children full.
  Wipes had destroyed those parents, and wallets went on sending thousands of children a second. That is the [documented limit](../../../docs/api.md) of a bounded queue, and no other submission was refused. The search counts it all the same.
- **Seven more,** by the reason and the time of each `busy`. 1842071 (3%) is this bug: all nodes had just restarted. So is a tenth of 4002826 (2%), just after a pause had ended.
  The rest of that, 4000773 (1%), 4002719 (6%) and 731093 (9%) are [the uplink's](T3-busy-with-an-idle-uplink.md): all of a node's peers had been paused, or cut off for up to 1.1 s.
  4000291 (3%) begins with the uplink of a node with three links, around a short cut and a pause, and goes on at nodes [that no peer hears](T24-busy-though-no-honest-peer-hears.md).
  In 4001161 (12%) the room for waiting children was full. Nothing was wiped, but both nodes were down for longer than the clients' patience, so many parents were never accepted.

## A seed that passes only narrowly

For a while, listeners sent one more small message on each new link. The search's seed 10013, two nodes with pauses and a cut, then had 17% of its answers `busy` without cause, and `a_small_network_is_not_busy_without_cause` failed.
It passes again since that message takes the place of another. So its timing has changed, and nothing that it showed has been fixed. The cause was not looked for, and may not be this bug's.

## Since then

[The new rule for the uplink](../../decisions/busy.md) does not reach this, which is admission's: the test's seeds have 48%, 15% and 26% of `busy`, and had 51%, 12% and 27% just before. Nothing more has been tried.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) has replaced the votes and the cautious reopening. A peer whose windows are opening tells the rate that it expects, and lateness of under 2 s leaves no limit behind.
A tenfold load from rest then brought no `busy` on four seeds. Of the test's seeds, 18223 now passes, and 19429 and 3350 have 0.75 and 3.3% of `busy`, where 0.1% is allowed.
So it is still expected to fail. Those two have not been traced again.

## At `1cf242ba`

Seed 18223 passes. Seeds 19429 and 3350 have 3.7 and 3.3% of `busy` without cause.

## A longer hiccup

In traces of seeds 19429 and 3350, admission's limit refuses clients for over 5 s, and the uplink does not. Two rules were tried, by the switches of `d824da75`. Neither reached 0.1%, so they were removed.

| Switch | Rule | `busy` on 19429 | On 3350 |
|---|---|---|---|
| | None | 3.71% | 2.04% |
| `hic` | Lateness of under 4 s leaves no limit behind, in place of 2 s | 3.15% | 0.75% |
| `res` | The reserve is doubled for the first 2 s | 3.71% | 2.04% |
