# T24: a node can blame its uplink though no honest peer hears it

- **Kind:** `busy` without need
- **Summary:** A thin uplink's `busy` outlasts a silent cut by 6 s, and slow strangers can keep a lone listener `busy`.
- **State.** Partly fixed: a node with no link accepts at once, and strangers that only withhold receipts [have no effect](../closed/T75-busy-for-dropped-orphans.md). The silent cut is open, and so are strangers that read slowly.
- **How it showed.** A node that was `busy` for a thin uplink stayed so for 6 s after it was cut off, even with no link left. And a listener whose only peers were four strangers refused everything within 5 s of their last receipt, for as long as they stayed.
- **Cause.** Neither can be told from a thin line. Behind a deep queue, every peer is silent for seconds. A stranger can send just what an honest inbound peer would over a thin line, and [that peer must be believed](../closed/T1-thin-uplink-never-busy.md) if there is no other.
- **Fix.** The clients' window does not apply while the node has no link.
- **Test.** `a_node_whose_uplink_was_thin_accepts_as_soon_as_it_has_no_peer`, `and_within_seven_seconds_of_a_silent_cut`, and `strangers_cannot_feign_a_thin_uplink_at_a_listener_with_one_honest_peer`. `nor_at_one_with_none` passes too. `and_sooner` is expected to fail.
- **Cost.** None.
- **What is left.** With one honest outbound peer, a hundred strangers had no effect. With one honest inbound peer, 31 had none, and a hundred made it `busy` for 2 s in one way of four.
  Accepting sooner in a silence, or at some least rate whatever strangers say, would make a real thin line deliver late. That is the worse fault, so neither was tried.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) stops applying 2.5 s after the last outbound peer was heard. The uplink's 6 s are unchanged.

## With one queue

[One queue](../../decisions/one-queue.md) keeps the same clock for silence, and the test is still expected to fail.

## At `1cf242ba`

`and_sooner` still fails as expected.

## Ending the window in a silence

The window was ended once no peer had sent anything for 1.8 s (`0d2d4472`). `and_sooner` then passed, as did the other stories of thin uplinks, and no more of the search's 300 worlds were late.
With the kernel's TCP and a queue of 200 ms, p99 was 7.1 s against 6.0, in one run each. It was removed, since a queue of seconds also silences peers, and that was not measured. Accepting then would make payments late.
