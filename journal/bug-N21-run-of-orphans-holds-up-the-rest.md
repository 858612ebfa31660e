# N21: after one run of orphans, new payments waited for the whole heal

- **State.** Fixed, for a link that has brought some new payment that could be admitted. One that has brought only orphans is still asked for nothing new until their parents have come.
- **How it showed.** A node healed a 90 s cut while nine in ten new payments descended from its backlog. In 2 of 12 stories that differed only in their timing, the others took 18 s, where they usually take under 5.
- **Cause.** Once 4 MiB of what was new from a peer had been orphans, it was asked for nothing new. So nothing could show that this had been chance.
- **Fix.** While the catch-up goes on, such a peer is tried again after 1 s, and then after pauses that double.
- **Test.** `chains::nor_do_they_after_some_seconds_in_which_there_were_none`. In 24 stories like those above, the slowest took 4 s.
- **Cost.** Up to 4 MiB of orphans for each try, which may be fetched twice. The heals in which the others used to wait take 26 s in place of 21, like the rest.
- **Failed attempts.** Giving every new link such a run made it 5 of 12, and had a plain chain fetched twice in part.
