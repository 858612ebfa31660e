# T32: listeners with one link each, behind a load balancer, are apart now and then

- **Kind:** Late payments
- **Summary:** Listeners with `--outbound 1` that know only a load balancer can take 35 s to meet after a common start. *No fault needed.*
- **State.** Fixed once they are one network, and open for the time until then. It takes `--outbound 1`, a seed that is a load balancer, and no other address to discover. It is the price of [N17](../closed/N17-pairs-behind-a-balancer.md), which left such listeners apart for good if the first draw was bad.
- **How it showed.** In four runs of half an hour for each size, the share of payments that took over 10 s was up to 4% with four listeners, 13% with six and 22% with ten. The slowest took 87 s.
  A listener was also unready for about 10 s in all. With three listeners, or with two links each, none was late.
- **Cause.** With one link each, most links are the only way between two parts. A node that changes its link parts them if the new peer is on its own side, until a later change joins them again. Each part meanwhile takes itself for the network.
- **Fix.** A node with one slot keeps the new link beside the old for up to 5 s, and changes only if either end has to pull from the other. So a network that is whole stays so.
  In twelve runs of half an hour, with 4, 6 and 10 listeners, one of 1,920 rounds of payments was late after they had first met, at 32 s.
- **What is left.** The first draws can still make several groups, which meet only at a later dial. In two of those runs the first payments took 32 and 34 s.
- **Test.** `links::and_within_ten_seconds`. `so_should_the_first_payments_after_a_common_start` is expected to fail.
- **Cost.** Such a node has two outbound links for those seconds. A peer that passes everything on keeps its link for good.
- **Failed attempts.** The first form did this for any number of slots, and so exceeded `--outbound 3` for no gain. It also heeded only the node's own pulls, so a peer that swallowed its payments would have stayed.
  A wrong guess had kept it from being built: that an attacker would never lose a link that he had drawn. He loses it at the next trial after he withholds anything.

## Early dials

A listener whose few links fill all its slots made its first three dials 2 to 4 s apart (`ba6a1c3e`). The test that is expected to fail then passed on all 40 seeds.
But `repair::an_even_split_heals_with_each_body_sent_once`, whose nodes have three slots, had duplicates. All other stories passed. The rule was removed.

Confined to nodes with one slot (`1c5dcfef`), the first payments took 8 s at most on 300 fresh seeds, with 4, 6 and 10 listeners.
But `unproven::nor_does_it_keep_a_new_link_from_taking_the_slot_at_the_same_address` then failed. By reading, it waits 43 s so that a dial falls within a visit, and the early dials move that one.
The rule was removed again. Left to try: early dials that leave the times of the later ones as they are.
