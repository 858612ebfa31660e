# N18: a node whose clock is behind stayed that far behind in a heal

- **State.** Fixed.
- **How it showed.** With wallets that spend their last payment, at 3,000 tx/s, a node whose clock was 29.9 s behind healed a 90 s cut in 31 s, where a right clock took 12.
  At the peak, and 60 s behind, it took 41 s in place of 29, and was up to date after 55 s in place of 38. With payments of 4 kB, 30 s behind, a cut of 60 s took 33 s in place of 15.
- **Cause.** A node neither compares nor pulls the three seconds around its own present, which it leaves to the flood. By a slow clock those are part of the backlog.
  The catch-up stopped there, all that was later became orphans, and the node went on at the pace of its clock until it happened to get across.
  It also took the seconds before for news, whose orphans make way for a catch-up, and so fetched them again and again.
- **Fix.** While a node may have a backlog, it compares those slices by counts, and pulls them, with a peer whose clock is 3 s or more ahead of its own. Nothing that it pulls from that peer then counts as news.
- **Test.** `chains::a_clock_that_is_behind_does_not_hold_up_a_heal`, and the story after it. The last of those heals now takes 15 s, as with a right clock.
- **Cost.** A listener does not pass on by the flood what it pulls so, and its own peers have to pull that. A peer that lies about the time can be asked, within its window, for what the flood is bringing too.
- **Attacked:** It held with a clock that was 2.9 s, 30 s and 110 s behind, and 30 s ahead. It did not if the stamps were ahead of the peers' clocks too: [N25](N25-stamps-ahead-hold-up-a-heal.md).
