# N26: a thin uplink that is the only way between peers accepts more than it delivers

- **State.** Fixed, by [the last section](#diallers-set-the-pace). The others are the earlier steps. What strangers can cost clients is [T269](../open/T269-strangers-cost-clients-their-rate.md), and one world of the search is [N131](N131-chains-stay-behind-a-very-thin-line.md).
- **What you may still see.** Peers that have no other way can be up to a minute behind at first ([T2](../open/T2-accepted-before-noticing.md)).
- **How it showed.** A node on 100 kB/s was offered twice that, between two peers. After 140 s, one of them lacked a payment that was 114 s old. With four peers it was 127 s.
  All arrives once the clients stop. But the delay grows for as long as they go on, so after a `ttl` payments would expire on the way.
  A node that reads its links 0.9 s late took its uplink for thin, and did the same.
- **Cause.** Over a thin uplink each batch is sent once, and the first receipt opens the clients' window. The other peers are to get it from that one.
  Here they cannot, and the node answers their comparisons only by turns, and sends a slice to one of them at a time.
- **Fix.** A peer that pulls what another has confirmed becomes a *follower* (`flood/first_hop/followers.rs`). It is told of each batch once that has had time to spread, and is answered in full. Clients [pay for each copy](../../decisions/busy.md) that is taken.
- **Test.** `thin_uplinks::and_in_ten_seconds_while_they_go_on`; `busy::peers_that_only_a_capped_node_joins_keep_up`.
- **Cost.** Once the line is full, strangers can pose as followers: three, or up to 16 while that leaves clients their usual rate. Those then get a sixth of the line, or at worst a fiftieth.
- **Failed attempts.** Each was tried with two and four peers, with and without chains, for 140 s.
  Answering every comparison, and pulls that insist, left the worst at 125 s. Sending slices to all as well left it at 71 s, and growing.
  Turning clients away while peers pull kept two peers within 25 s in three stories of four, but four peers were at 120 s: the node stops taking its uplink for thin, and accepts everything again.
  Announcing each confirmed batch to the peers that have had to pull left the worst at 131 s. Also turning clients away for 2 s after each pull that was served, and staying limited meanwhile, kept two peers within 23 s, but four were at up to 83 s.
  It also let any peer that pulls keep the node `busy`.
  A fix has to keep clients waiting for the slowest peer, and must not let a stranger that only pretends to be one keep the node `busy`.

## Peers in arrears

- **Found by** the search, once it let the load go on for two more minutes. In 27 of 800 worlds some peer was still over 20 s behind by then.
- **Causes.** Followers were told nothing while a backlog was pulled, so clients paid for one copy where several were owed. Once one peer had the backlog, the others' pulls of it counted as history. Only three strangers were followed.
  And without a cap, a burst of large payments was one batch, whose peer said nothing until it had all. That passed for a cut, and the node was never `busy`.
- **Fix.** Clients pay for a copy for each peer [in arrears](N41-cap-strands-children.md#a-backlog-of-chains-that-several-peers-lack). All that was accepted since the line has been short is waited for.
  Followers are told of whatever has no parents. More strangers are followed, and a burst of large payments goes in several batches.
- **Test.** `busy::peers_that_are_late_do_not_fall_ever_further_behind`, `nor_do_eight_that_have_dialled_the_node`, `bursts_of_large_payments_on_a_thin_line_do_not_pass_for_a_cut` and `and_while_they_catch_up_on_a_backlog`. All failed before.

## The bound

- **Causes, fix and cost** are in [arrears](../../decisions/arrears.md).
- **Test.** In `busy`: `nor_do_they_behind_a_line_that_has_no_cap`, `nor_does_a_stranger_while_the_only_outbound_peer_keeps_up`, `nor_do_peers_whose_comparisons_take_most_of_a_cap` and `a_line_that_is_jammed_with_large_payments_does_not_pass_for_a_cut`. All failed before.
  `busy::stories` guards the other side, with a slow peer and a stranger that never gains.
- **On real nodes,** in the case `peers_fall_ever_further_behind_a_thin_line`, six peers were 151 s behind after 190 s, and nothing had been refused. Now they are 42 s behind at worst, and catch up.

## What is left

The stories are in `busy::twins`, with payments of 1 kB. The search had found these forms on seeds 1942 and 10878, which later changes of timing cured.
The same befell the first drafts of these stories, so each tries several lines.

### Only strangers fall behind

Alice has a line of 90 to 100 kB/s and one outbound peer, and her clients usually submit 40 kB/s. Then three strangers dial her, and each takes a copy.

| History | Right answer | Story, expected to fail |
|---|---|---|
| They are payees with no other way | Accept at most 25 kB/s, or payments expire before they get there | `strangers_that_have_no_other_way_should_not_fall_behind` |
| They run the same program for someone who wants her `busy` | Accept the usual 40 kB/s, since anyone can dial, and as often as they like | `but_strangers_that_only_pose_should_leave_clients_most_of_their_usual_rate` |

**The inputs are the same.** Both stories judge one run, and only the strangers' owner differs. Whatever the node tries, they react alike.
Nor does any action suit both: four copies of 40 kB/s do not fit the line, nodes that only dial cannot feed each other, and dropping them delivers nothing.

Today she meets neither answer on four lines of five: she accepts 53 to 57%, and after 240 s a stranger is 147 to 163 s behind. On the fifth she accepts 40%, and it is 17 s behind.

### A minority falls behind a line with no cap

**This form is fixed.** Alice dials three peers and is offered 20 kB/s. Two are linked with each other, and Carol has only her.

| History | Right answer | Story |
|---|---|---|
| Alice's line carries 44 to 52 kB/s, which is nearly enough | Refuse. On 9 lines of 11, Carol was 59 to 138 s behind after 300 s | `one_peer_of_three_does_not_fall_behind_a_line_that_has_no_cap` and `nor_does_one_of_eight` |
| Carol's own line carries 12 kB/s, and Alice reads her links 60 ms late | Accept all, as she does. Otherwise any slow peer would set her rate | `but_one_whose_own_line_is_thin_costs_clients_nothing` |

**These inputs are alike, and not the same.** If clients are held back, a starved peer takes up the line and a slow one does not. So this form is not proven impossible.
A hostile peer can speed up as the starved one does, and then only the other peers' delays differ. With each link given its share of a full line, some of those stayed under 20 ms.

Three rules were tried. They ran for 240 s in six worlds with 3 to 8 peers of which one lost ground, and in four with a slow peer in which all answers queue.

| One peer in arrears holds clients back | Worlds in which that peer ended closer, of 6 | Refused beside a slow peer |
|---|---|---|
| Never | | None |
| Once the answers of all outbound peers have queued | 5 | 38% and 42%, in the two that were run |
| For 10 s after each time that they have | 5 | 35 to 43% |
| As the second row, but it is excused until its gap has doubled if the line then falls to three quarters | 5 | 3 to 7% |

In the sixth it had caught up by itself.

The last is the commit "Keep the trial that holds clients back to test a late peer". With it Carol ends at most 34 s behind on all 11 lines above, but the slow twin loses 5.5% of a load that the line carries.
With eight peers it cured one line of the three on which she fell behind, presumably since some peer always answered promptly. It was removed for that cost, and ran in neither the search nor the other stories.

**The fix** holds back the *other peers* first. For an outbound peer that is in arrears and 20 s behind, the node saves up 2 s of submissions and sends them at once.
Prompt receipts show that the line has room, and nobody is refused. Only late ones lead to the last rule above, which no longer asks that all answers queue. The test is repeated whenever the gap has doubled.

Each row is 300 s of 20 kB/s, with the test switched off and on.

| Worlds | Carol over 45 s behind, before | After | Accepted in those, before | After |
|---|---|---|---|---|
| 3 peers, 22 lines of 32 to 72 kB/s | 5, by up to 138 s | None; 34 s at worst | 97 to 100% | 80 to 91% |
| 5 and 8 peers, the same lines | None | None; 36 s at worst | | |
| 3, 5 and 8 peers, Carol reads 1.5 s late, 5 lines of 70 to 500 kB/s | 3, by up to 112 s | None; 16 s at worst | 100% | 76 to 91% |
| 3, 5 and 8 peers, Carol's own line is thin | All, rightly | All | 100% | 100% |

On four real nodes, behind lines of 42, 45, 48 and 52 kB/s for 240 s each, the longest wait that was sampled fell from 11, 50, 64 and 12 s to 11, 10, 26 and 15 s. There the old code also recovered by itself.

- **Cost.** Beside an outbound peer that is slow for good, payments wait up to 2 s more once after each doubling of its gap. Where the line cannot show its room, clients are also refused for some seconds then: 4% on one line of 60 kB/s that had just carried the load.
- **A wrong guess.** At first any peer in arrears was enough. One that stayed 10 s behind then cost clients 20 to 29% on lines of 150 and 250 kB/s.
- **Not measured.** A peer whose own line is only a little faster than the load, on a line that is also short. The line would empty when clients are held back, so it would pass for slow.

### Late, and not lost

- **A backlog that was accepted before the node noticed** ([T2](../open/T2-accepted-before-noticing.md)) can take ten minutes on a thin line. It shrinks, and the node is `busy` meanwhile.
- **Strangers** whose copies fill a cap can still cost clients their usual rate: `a_crowd_of_strangers_should_leave_clients_their_usual_rate` is expected to fail.
- **What is accepted beside a backlog** could wait behind all of it, at a peer that had not yet pulled and so was no follower (seed 110: 63 s). Up to eight outbound peers are now told of each batch meanwhile. Of the search's seeds 0 to 299, 15 are late where 20 were, and no other count changed.

## With one queue

[One queue](../../decisions/one-queue.md) has replaced the bound on each peer's gap and the test of the line. The stories of both still pass, and `so_do_they_on_a_very_thin_line` now does too. The three with strangers are still expected to fail.

## With the pacer

- **Found by:** Testing against the record of clients' requests, which showed the strangers' form on real nodes. Its case, `diallers_fall_ever_further_behind`, is expected to fail.
- **Tried, and taken back.** A dialler that took a fair part of a full line and was 20 s behind [set the clients' pace](../../decisions/pacing-by-pulls.md). Ending its link was built too.
  The strangers' story passed on all five lines. Real diallers caught up after about 180 s and stayed within 3 s, where they are otherwise 232 s behind after 240 s. The case allows 100 s, of which three copies of the history take 80.
  But the holders of a backlog then turned clients away in a heal: in `few-holders.toml`, 3.9% of payments were never accepted, where 1% is allowed.
- **Not tried.** Pacing for strangers only while no outbound peer pulls late. Having a new node pull what was accepted since it linked before older history.

## Diallers set the pace

- **Fix.** Any peer that has pulled late submissions for 30 s can [set the clients' pace](../../decisions/pacing-by-pulls.md#for-links-too). A stranger can at once, if the line is full and no outbound peer pulls late.
  That bounds the gap. Three more things keep new payments ahead of a newcomer's history. A node with one peer first pulls what it has missed since its start. The holder offers it those slices, and answers each pull with a third of a second's worth.
- **Test.** `busy::twins::strangers_that_have_no_other_way_do_not_fall_behind` and the story after it, and the case `diallers_fall_ever_further_behind`.
- **Cost.** In the case, clients get 15 to 25% of their load through while the history is copied, where they got 35%. Over 240 s of the story they get 31 to 39%, where they got 40 to 57%.

Each row adds to those above it. The case allows 30 s.

| Step | The oldest that a real dialler lacks after 100 s |
|---|---|
| Before | 99 s |
| Pacing, and claims since the node's start sorted first | 27, 44, 98 and 98 s |
| The stream begins there too | 20, 51, 53 and 92 s |
| Those claims do not lapse, and the link of a peer that pulls late is not reset | 26, 26, 29, 32, 36 and 92 s |
| Short answers, once the peer has set a limit | About 3 s twice, and 43 to 96 s four times |
| *Not kept:* a single peer keeps 4,096 claims after a stalled pull | 5 s once, and 63 to 92 s five times |
| The holder offers what it has accepted since the link was made | No better |
| History shares no pull with those slices, and answers are short as soon as the line is full | **3 to 5 s in six runs of six** |
| The same without the offers | 3 to 5 s five times, and 96 s once |

- **Wrong guesses.** For three rows we took it that the dialler did not know what it lacked. A log of its pulls showed that it mostly did. But a pull is sorted by slice and answered from the oldest, so a short answer cut off just the new part.
