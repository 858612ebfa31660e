# N74: `submit --whole` gives up on a long chain behind a load balancer

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it shows:** 400 payments, each the child of the last, go through a TCP balancer to two nodes that are three links of 100 ms apart. About half get no OK, and it ends with status 3 after 80 s.
  At one node they take a second. A chain of 200 got through, in 42 to 52 s.
- **Cause:** The 64 lines under way are on connections to both nodes, so each generation waits for a relay. A line's patience runs while its ancestors are still waiting, and once one gives up, all its descendants must.
- **First idea, not built:** The second lane of [N68](N68-bad-line-costs-those-behind-it.md) does not cure it. A line could start only once its parents among those under way have their OK. Until then, name the nodes themselves in `--api`.
- **Fix:** [One batch at a time](../../decisions/submit-in-batches.md), so a chain reaches one node in its order. A node that lacks its start is [sent that again](N90-chain-dies-with-its-node.md).
- **Test:** The case `chain_fails_behind_a_balancer`.
