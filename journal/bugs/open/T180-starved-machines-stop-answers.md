# T180: a few starved machines stop four in ten 404s and digests

- **State.** Open.
- **How it showed.** Among [1,360 real nodes on 17 machines](../../decisions/full-size.md), with no fault, two machines were overloaded (run 21). Only 62% of the absent IDs got their 404, and 57% of digests were given.
  With restarts and one overloaded machine of 16, that was 79% and 71% in run 24, and 64% and 59% in run 30, both at 32 links. At 8 links it was 99.9% and 99.8% (run 25).
- **Cause.** A 404 needs the reply of every outbound peer that is alive. A starved peer sends its clients' payments late, so it looks like the holder of a backlog, and is never excused.
- **Tried.** [Letting six prompt peers outweigh the slow ones](../../decisions/one-cover.md#what-lost) ended the refusals, and gave [wrong answers](../closed/W261-slow-holder-among-prompt-peers.md).
- **Test.** `protocol: a_few_starved_listeners_stop_no_404s_at_the_others` is expected to fail. With four listeners of twenty reading 1.5 s late, 63% of 404s are refused.
