# N25: wallets whose clocks are ahead held up a heal

- **State.** Fixed.
- **How it showed.** With chains of 4 kB payments that were stamped 30 s ahead, a cut of 60 s healed in 34 s in place of 16, and 306 MB were fetched in place of 170.
  It is the same to a node whose peers share the error of its slow clock.
- **Cause.** That of [N18](N18-slow-clock-holds-up-a-heal.md): the seconds that the node leaves to the flood were part of the backlog. That fix went by a peer's clock, and here no peer's is ahead.
- **Fix.** It also applies to a peer that has filled its share with orphans, if their parents are stamped beyond those seconds. The heal takes 15 or 16 s with stamps from 5 to 110 s ahead.
- **Test.** `chains::nor_do_wallets_whose_clocks_are_ahead`.
- **Cost.** N18's, for such peers. Forged orphans gain a peer only what it could gain by lying about the time.
- **Attacked:** With one wallet in 2 to 100 ahead by 5 to 110 s, a cut of 60 s healed in 8 to 10 s, against 7 s with none, and under 2% more was fetched. With 5% of the wallets' clocks wrong, a simulated partition of 16 nodes cost no more
  than before the fix: 1.20 bytes for each gained, against 1.28. At the peak, overhead and its growth from 8 links to 32 were unchanged.
