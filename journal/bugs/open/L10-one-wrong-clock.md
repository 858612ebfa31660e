# L10: a payment stamped by a lone machine's wrong clock vanishes when that is put right

- **Kind:** Losses
- **Summary:** A payment reaches nobody if its client and node share a clock that is hours behind, and nobody can tell them: in a new network, on a machine that was frozen and sees no sign of it, at a site that boots and stays cut off for over a minute, or if most peers share the error. Mostly its node answers 503 and keeps it as a dead letter, with an alert. If peers with the same error had confirmed both the clock and the payment, it may do neither.
- **State:** open, in the forms below. [The clock rules](../../decisions/clock-rules.md) show two histories for the first three.
  The case `lone_node_hours_behind_loses_an_ok`, `and_should_reach_the_first_peer_of_that_node` and two tests in `clock/tests/open.rs` are expected to fail.
- **The argument was tried by a tester who did not write it,** on release 0.3.0. No input was found that separates the two histories. But in four forms the node had evidence, and those are fixed:
  [L1550](../closed/L1550-untold-nodes-tell-each-other.md), [L1552](../closed/L1552-new-seed-accepts-while-cut-off.md), [L1553](../closed/L1553-start-after-a-freeze.md) and [L1556](../closed/L1556-time-before-the-release.md). The first also refuted this page's claim that there is always a dead letter.

| Form | It reads the same as | A [dead letter](../../decisions/dead-letters.md) and 503? |
|---|---|---|
| A network of one later joins others. Or a new seed reaches no other for a minute, or only new nodes | A new network with a right clock | Yes, unless other new nodes have confirmed it (the third row) |
| A frozen machine sees no reset, or is started and none of its dials is answered in 0.7 s | A node that is cut off | A letter, unless a peer that was frozen too has synced it. Both, if a peer tells the later time before the clock is put right |
| Most peers share the error. That includes a site that has most of its former peers within itself, a peer of 0.3.0 that booted with the node, and a site that stays cut off for a lifetime | Right clocks | Only if a peer says that it was stepped, or still tells the old time beside a later one. Not if a reboot puts all right |
| A site boots with a stale clock, and its uplink takes over a minute | A network that has rebooted and shrunk, which must come to accept | Yes (`two_untold_nodes_keep_no_letter_once_they_stop_waiting`) |

## How it got here

- **State at `c1710f9c`, which the rest describes:** open, since no fix is possible. The documents are now true.
- **How it showed:** On a lone node's own machine, three hours behind, `submit` exits with 0. The payment expires once the
  node restarts with the right time, or peers confirm that. The documents said that the client refuses.
- **Cause:** The client checks the node's clock against its own, which is the same one.
- **Fix:** None. The payment would have to be refused, or kept:
  1. **It cannot be refused.** Until the correction, node and client get the very same inputs as on a machine whose clock is
     right, three hours earlier. There a node without peers is not busy, and must accept.
  2. **It cannot be kept.** After the correction its stamp is older than `ttl + max-clock-error` by the true time. So it must be
     gone from every answer, and every peer must turn it down. The stamp is part of its ID, so a new one makes another
     transaction, which only the payer may do.

  The second holds even if the node knows that its clock was stepped. Wherever there is a second clock in time, it is used: a
  peer's, the folder's record, or that of a client on another machine. The node logs and counts what the correction expires.
  `submit --until-relayed` prints no ID until a peer has the payment, so it is not misled.
- **Test:** `a_payment_outlasts_the_correction_of_the_only_clock_that_its_node_and_its_client_had`, which is expected to
  fail. `what_a_correction_expires_is_counted` has the same inputs three hours earlier, and demands the opposite.
- **Cost:** None.
- **Failed attempts:** Three were thought through, and not built. Refusing while the time has no witness breaks the first point, for
  every network of one and every new node that is cut off. Never expiring what has had no receipt breaks the second, and would fill the pool of a
  network of one for good. Keeping only the bytes would put the payment in no answer, and at no peer.
- **Attacked:** The proof used to say that a correction during a downtime looks just like a longer downtime. That is so only across
  a reboot: see [W11](../closed/W11-stranger-revives.md). It no longer rests on that.
- **Attacked again:** The proof holds for a clock that was wrong from the start, or across a reboot. But one second clock was not used: [L16](../closed/L16-clock-set-back-during-a-downtime.md).
- **Since [W44](../closed/W44-clock-set-ahead-during-a-downtime.md):** a lone node that is restarted without a reboot goes on serving the payment until peers confirm the new time. It still reaches none of them. Both tests now reboot.
- **One more attempt** has narrowed it. The first point does not hold for a time at which this program did not exist, and a machine that has lost its clock mostly starts in 1970 or 2000.
  A start before 2020 now counts as a clock that was set back, so the node is `busy`. Peers that shared that time still confirmed it, and a step back to it went unnoticed before the first OK. Now no such time is ever accepted by
  (the case `nodes_that_all_start_in_1970_accept`, and `protocol: a_clock_from_before_the_program_was_written_is_refuted_whoever_shares_it`).
- **It has a second form**, with the same proof: a machine that is paused with its clocks, from when it resumes until a peer has told it the time. It reads just what a node does whose links have been cut, and that must accept. See [L37](../closed/L37-paused-machine.md).
- **It was wider than this page said, and the proof rested on our own contract.** Two nodes on one machine lost a payment to a correction with no reboot, and a node without a battery accepted before its seed answered.
  Both are fixed, and so is the lone node's reboot, which this page began with. The cases are `nodes_stepped_together_confirm_each_other`, `stale_clock_accepts_before_the_seed_answers` and `lone_node_counts_a_reboots_downtime`.

## The attempts that were built after `16d6c9c3`

Testing against a record of clients' requests showed two forms on real processes.

1. **Refusing after a reset** (`clock/waking.rs`). Once the other ends have closed all its links, a node dials at once, and accepts nothing until a redial has told it the time or each has failed. That mends the case `frozen_machine_loses_an_ok`
   (`protocol: after_its_links_are_reset_a_node_accepts_nothing_until_a_redial_has_told_it_the_time`).
   - *Wrong guess:* that any failed redial shows a cut. In that case the network wakes after the program, and the first redials fail within milliseconds. So if several links were reset, a failure in the first second counts only if the host has refused the connection.
   - *Cost:* a submission waits up to 0.7 s, and then gets `busy`. If a cut resets several links, that lasts about 1.5 s, and if the redials hang, 2.5 s. Peers that die, or are reached again, bring none.
   - *What it leaves:* what is accepted before the resets are read, links that die silently, a network that takes longer to wake, and a listener that has only diallers. Each reads just as a cut does, in which a node must accept.
2. **No vote outlives a fresh word against it.** That is [L85](../closed/L85-dead-links-outvote.md), and is fixed.
3. **Keeping what it has accepted for a lifetime of its own running** (`clock/accepted.rs`). The node records each clock by which it has accepted, also across reboots. What hiding leaps over stays on its disk, and gets 503, `unknown` or `busy` when asked for by its ID.
   In `lone_node_hours_behind_loses_an_ok` the three nodes gave 404, and the bytes were gone. Now they give 503, 404 and 404, and the bytes are there. So **the case still fails**
   (`node: nor_does_it_deny_that_once_a_peer_has_confirmed_the_later_time` shows what is gained).
   - *Why it cannot spread:* the peers get the same bytes and the same story from a node that revives a payment of three hours ago. They must turn that down, and 503 is no answer for them either, since they cannot tell it from any other expired ID. To refuse the submission would stop every first node.
   - Digests and listings leave it out, or they would differ from those of all other nodes. A pool that is over four fifths full deletes it all the same, since all that is stamped later has to stay with it, and would keep the living out.
   - *Wrong guess:* that it could hold for every clock. After each ordinary reboot, expired payments then got 503 ([T229](../closed/T229-no-expired-after-a-reboot.md)). Now it holds for a clock that no peers have confirmed, or that they have put in doubt.
