# W48: a node denied a backlog that one peer had shown, if that came by way of others

- **State:** fixed. [What the first fixes left](#what-those-left) is cured by asking.
- **How it showed:** In the audit's `absentee`, in five runs of five on `f97a773`, and in one of two on `cb7f1b1`. A listener with an upload of 100 kB/s was cut off, accepted 30 or 60 large payments, and was killed 10 s after the heal, when a third or less had crossed.
  A dialler that had been linked with it for those 10 s answered 404 for the rest, and gave digests without them. Its other two outbound peers said `not_ready`.
- **Cause:** A node that has caught up believed a minority's claim only while that very peer delivered. In the dialler's trace the holder's claims were overdue for 6 s, but no pull brought an old stamp from it. So no debt was recorded.
- **Fix:** An outbound peer's overdue claim also counts as borne out, for 30 s, once others *confirm* it. There are two ways:
  1. A slice that it had shown, and that was overdue, comes to hold just what its fingerprint said, from whichever peer (`readiness/awaited.rs`). That takes a real transaction which the node has lacked for 2.5 s, so it is no cheaper to fake than a delivery.
  2. All other outbound peers doubt, and there is one at least. Then no peer that could vouch says otherwise.
- **Test:** `a_backlog_that_comes_by_way_of_others_is_owed` fails without the first, and `so_is_one_of_which_nothing_comes_if_all_other_outbound_peers_wait_for_it_too` without the second. `absentee` denied nothing in five runs of five.
- **Cost:** While all its other outbound peers are catching up, one outbound liar can suspend a node's denials by its word, and leave a debt. If those wait for this very node, it lasts as long as the lie. `/readyz` stays 200. Before, that took one old transaction in 30 s.
  Eight nodes in a story at 7,000 tx/s, with up to half of the stamps late, with and without a death, stayed whole throughout. In three runs of `forsaken` no debt came of either rule. [T33](T33-unproven-for-a-lifetime.md) showed there as before.
- **Failed attempt:** Going by the count alone, without the fingerprint. Late stamps then bore out a liar within 6 s (`late_stamps_that_meet_a_liars_counts_do_not_bear_it_out_while_one_other_peer_is_whole`).
- **Attacked:** With networks that fill and lose a node, which found [H34](H34-uncontested-word-keeps-nodes-unready.md).

## The benefit of the doubt

- **How it showed:** For as long as nothing of the backlog had come, and another outbound peer was whole, the holder was taken for a liar.
- **Fix:** While the node surely lacks what an outbound peer has shown, all stamps up to the present are unproven, and stay so if that peer leaves. If it hangs up before its claim is overdue, its counts are a debt. Doing that for links that the node drops itself left debts all over a heal. It loses that benefit by ending a pull in Done without sending anything,
  or after 30 s in which nothing bears it out. It gets it back after ten minutes with nothing overdue. Other nodes are told once it has lasted 2.5 s.
- **Test:** `and_if_those_are_whole`, `and_if_the_holder_dies_before_it_is_overdue`, and the rule `Claimed` of the search with an oracle.
- **Cost:** One outbound liar can now stop digests and most 404s by its word: for 30 s, or until expiry if it leaves within those. Before, that took it one valid old transaction.

## Three corners

| It was denied | Now | Test |
|---|---|---|
| In the 2.5 s until a claim was overdue | Over 16 more that a new link shows in a range beyond the newest zone are unproven at once, unless late stamps are in flight | `and_from_the_first_answer_on_if_it_is_more_than_a_few` |
| Once a holder whose reads failed had ended a pull in Done, and so passed for a liar | A peer that says that it doubts keeps the benefit | `nor_if_it_cannot_read_them` |
| When one dialler of several had begun to deliver, and died before its counts were overdue | Those are a debt, if the node has no outbound peer | Seed 1003510 |

A liar gains 2.5 s by the first, and nothing by the others that withholding did not give it. On old links too, the first made a node refuse that only pulls its late stamps.

## What those left

The first 2.5 s of a few payments, or among late stamps: that is how a payment looks that is on its way. So is a burst whose holder dies in its first 2.5 s, which is what is left of [W177](W177-burst-of-a-holder-that-dies.md).

And a holder that stays for 30 s and delivers none of it (`nor_is_one_that_is_withheld_for_long`, and seed 1000159). We thought that no rule could keep both promises there. A liar can send the very same bytes for as long as it likes,
so a node that believed this one for ever would let any liar among 32 peers stop all its digests.

That holds only while a claim is about a range. A node now [asks its peers](../../decisions/asking-before-a-denial.md) about the very ID, and a "yes" has to prove that it knows the ID. So it can be believed for ever, and stops no other 404.
That story and that seed failed before, and pass. `a_peer_that_shows_and_withholds_stops_denials_only_for_a_while` demanded the wrong 404, and now demands one for an ID that nobody has.
