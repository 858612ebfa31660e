# T180: a few starved machines stop half of all 404s and digests

- **State.** Fixed for 404s, in a story. It has not been run again on many machines.
- **How it showed.** Among [1,360 real nodes on 17 machines](../../decisions/full-size.md), with no fault, three machines were overloaded. Only 53% of the absent IDs got their 404.
- **Cause.** A 404 needed the reply of every outbound peer that was alive. A slow peer that also sent late payments counted as the holder of a backlog, and was never excused.
- **Fix.** [Six prompt outbound peers outweigh the slow ones](../../decisions/one-cover.md#questions), if they are the majority.
- **Test.** `protocol: a_few_starved_listeners_stop_no_404s_at_the_others`. Beside four slow listeners of twenty, 91 to 99% of 404s were refused, and now at most 1%.
- **Left.** A digest still waits for a slow outbound peer that says that it is whole. The starved nodes refuse their own clients, as they must.
