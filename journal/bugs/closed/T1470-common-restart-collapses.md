# T1470: a crowded network did not come back from a power cut

- **State:** the collapse is fixed where over a quarter of the processors is spare, though the heal is not always in time. [T1900](../open/T1900-power-cut-on-full-processors.md) is what is left.
- **Found by:** a trial of slow nodes and collapses.
- **How it showed:** 150 nodes with 32 links were killed at 1,200 tx/s, and started together on 8 cores. Next to nothing was delivered again, and no node became ready. No OK was lost.
- **Cause:** [Traced](../../decisions/common-restart.md). Evidence for each of a listener's links, and saving it, took all its time. A tick then lasted longer than its interval, so one went ahead of each message.
- **Fix:** A restarted node [opens its outbound slots by degrees](../../decisions/slow-start.md), and a starved one gives its ticks a fifth of its time.
- **Test:** The case `crowded_network_never_returns_from_a_power_cut`, and the stories of `growth.rs`. Only real nodes show the share of the ticks.
- **Cost:** A node with over eight slots and addresses is ready about 1 s later after a restart, and 3 s after a common one.
