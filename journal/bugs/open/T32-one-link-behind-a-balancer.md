# T32: listeners with one link each, behind a load balancer, are apart now and then

- **State.** Open. It takes `--outbound 1`, a seed that is a load balancer, and no other address to discover. It is the price of [N17](../closed/N17-pairs-behind-a-balancer.md), which left such listeners apart for good if the first draw was bad.
- **How it showed.** In four runs of half an hour for each size, the share of payments that took over 10 s was up to 4% with four listeners, 13% with six and 22% with ten. The slowest took 87 s.
  A listener was also unready for about 10 s in all. With three listeners, or with two links each, none was late.
- **Cause.** With one link each, most links are the only way between two parts. A node that changes its link parts them if the new peer is on its own side, until a later change joins them again. Each part meanwhile takes itself for the network.
- **Test.** `links::and_within_ten_seconds`, which is expected to fail.
- **Failed attempts.** None was built. A node could keep both links for a while, and change only if the new peer brings what it lacked. But an attacker behind the balancer can always bring something, and would then never lose a link that he had drawn.
