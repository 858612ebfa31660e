# W187: `/readyz` is 200 at a node that knows that it may be behind

- **Kind:** Wrong answers
- **Summary:** `/readyz` can be 200 while all a node's outbound peers are behind, some stamps are unproven, or a backlog trickles at under 8 kB/s. Its body then names what the node may lack, the status is `partial`, and none of that is denied. `/readyz?whole=true` fails then.
- **State:** fixed where a peer is delivering a backlog. In the three forms below the status code is still 200, but the node [says what it may lack](#saying-so), and denies none of it. [No design can do more](#why-no-design-can-close-it), so the operator chooses.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it showed:** One of three outbound peers slowly delivered a backlog, and the node stayed ready. On real nodes, `/readyz` was 200 in 29 of 29 askings meanwhile, and now in none.
- **Cause:** That was chosen, so that no liar could keep a node out of service.
- **Fix:** The node is [unready while such a peer delivers](../../decisions/spreading-doubt.md#ready-while-behind) (`readiness/behind.rs`).
- **Test:** `protocol: a_node_is_not_ready_while_one_outbound_peer_of_three_delivers_a_backlog` and the one after it, and the case `ready_while_one_peer_of_three_delivers_a_backlog`.
- **Cost:** A lying outbound peer can take a node out of service for 30 s, and then for a twentieth of the time. With 100 valid old transactions a second, it can for as long as it has those.

## Saying so

A 200 said only `ready`. And `partial` was false while one peer's doubt, silence or undelivered payment refused every digest, so long as another peer was sure. That is how most nodes see [T33](../closed/T33-unproven-for-a-lifetime.md).

Now `/readyz` has a line for each range that the node may lack, and the status has each with its reason in `may_lack` (`node/src/api/may_lack.rs`). `partial` is true whenever that list is not empty. The case `ready_node_does_not_say_what_it_refuses` found 10 of 10 refusals unexplained on 0.2.1, and finds none. The stories are the four `every_no::the_status_names_…`.

No refusal was added, and pages and heartbeats keep their `partial`: followers leave a node while that lasts, and one silent peer of 150 is no reason to.
A status asks nobody. So it still misses a refusal that only the asking brings about: a peer that is out of budget, or has fallen silent since it was last compared with.

## Why no design can close it

Two things are promised of the status code. **A:** it is 503 while the node lacks a payment that a peer has shown. **B:** one peer that lies, or a fault that is over, keeps it 503 for 30 s at most.

The code is a function of what the node has received, and when. Take a history H in which an honest peer shows a backlog and then, for over 30 s, sends it slowly, waits for it itself, or is dead.
Take H′, in which a liar with no backlog sends the same bytes at the same times. It can: counts and hashes cost nothing, and it needs only the payments that H has delivered so far. No other peer can tell them apart, since none has the rest in either.
So the node answers the same in both. A demands 503 in H, and B demands 200 in H′. Only delivery would prove the claim, and then nothing is lacking.

So each probe keeps one. `/readyz` keeps B, and names in its body every range for which the node would refuse a digest before asking: that list is made from the very verdict that digests go by. `/readyz?whole=true` keeps A.
The test is `gaps::an_operator_sees_each_gaps_peer_and_ends_it_for_good_without_a_restart`.

## After the holder's death

Twelve real nodes healed over thin lines, and one side was killed 8 s later, for 36 s. In three runs, one, three and one of the other six became ready without the backlog, about 30 s after the deaths. Each said `partial`.

That was the allowance of [W262](../closed/W262-ready-once-a-holder-has-died.md)'s fix, which a node in a catch-up does not have. Now neither is ready until an outbound peer is sure, if the holder was an outbound peer.
In two more such runs none was ready. Since that wait is bounded again, its test is `nodes_are_unready_without_a_dead_holders_backlog_for_half_a_minute_and_never_deny_it`. The cost: a listener that all nodes dial, and that leaves for good in the middle of a backlog, can keep them all unready until that expires. So can a liar.

## Left

In each, two histories look the same to the node, and in one of them it lacks nothing or is being lied to. A client that needs more finds it in the body of `/readyz`, and as `partial` in `/v1/status` and in each page.

| It is ready while | One history | The other |
|---|---|---|
| A minority's backlog has trickled for over 30 s | An honest peer has a very thin line | A liar sends one valid old payment now and then, for ever |
| All its outbound peers are behind | They are fetching what it lacks too | They are copying its own pool, or say so falsely. Being unready here was tried, and failed eleven stories |
| Stamps are unproven | The peer that left held one payment more | It had missed a few. No wait can tell, short of expiry |

Each form has a test in `excuses.rs` that is expected to fail: `yet_it_should_not_be_ready_without_that_backlog`, and the two after it.
The oracle's seed 5002177 was of the second form. It passes since a node that has only fallen behind takes no last look, which was not aimed at it.
Seed 915752 passes since the flood's timing changed, with no fix aimed at it. There a peer ended a pull in Done though it had left the bodies out, and the node's own payments met the count. A real node [does not say Done there](../closed/W81-receipt-for-a-body-left-out.md), so that takes a liar, which could as well have shown nothing.
In seed 8001860, at `5326d0bc`, a node was ready while its only peer was full and passed on a trickle. That turns on the timing, and is not among the tests.

## A backlog of large payments

Testing of the record of clients' requests showed the first form on real nodes: 3,000 payments of 4 kB came at 100 kB/s, and `/readyz` was 200 from 33 s on. That is 25 a second, and a trickle was anything under 83.

Bytes now count too, from 8 kB a second. A liar could already keep a node unready with as many bytes of the smallest payments. Under a validity rule it now needs fewer valid ones: one of 64 kB every 8 s.
The tests are `evidence::a_node_is_not_ready_while_a_backlog_of_large_payments_comes_from_one_peer_of_three` and the case `ready_while_a_backlog_trickles`. Below that rate the form is still open.

The wait after a holder's death is [30 s again](../closed/H35-claim-passes-for-a-delivery.md), since it could take a whole site out of service until expiry.

## Without the allowance

With the allowance of 30 s taken out, the first form's story passes, and `but_one_that_only_trickles_keeps_it_out_of_service_for_half_a_minute_at_most` fails. They are the same history.
It was not kept: one listener with a valid old payment every 30 s could take all its diallers out of their load balancers for good. The third form cannot be fixed without [H35](../closed/H35-claim-passes-for-a-delivery.md).
- **An untraced report,** which may be this: in one of six runs of `peak.toml` with 100 nodes, 8 links and a restart of a tenth (seed 9201, `22eb5d76`), a node was ready while it lacked payments. The details were not kept, and three more runs of that seed passed.
