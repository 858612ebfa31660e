# H77: `submit --whole` flooded a thin line, and gave up on sound payments

- **State:** fixed. The first fix of [N68](N68-bad-line-costs-those-behind-it.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** At 256 kbit/s, with large and small payments in turn, 800 KiB were under way, and 33 to 42 of 200 lines failed.
- **Cause:** A line that had taken a second and been overtaken passed for one that waits for its parents. It was only still being sent.
- **Fix:** It does not guess. A line gives up its share only once a node has turned it down for itself, which `Network::submit_transaction_noting` tells.
- **Test:** The case `submit_whole_floods_a_thin_line`; `but_those_that_are_only_slow_still_count_as_under_way`.
- **Cost:** A line whose parent is missing keeps its share for the 8 s that the node waits.
- **Left:** The case still loses a line or so in most runs, for another reason: [T101](T101-own-uploads-starve-one.md).
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
