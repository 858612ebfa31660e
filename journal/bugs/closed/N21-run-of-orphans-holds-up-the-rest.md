# N21: after one run of orphans, new payments waited for the whole heal

- **State.** Fixed.
- **How it showed.** A node healed a 90 s cut while nine in ten new payments descended from its backlog. In 2 of 12 stories that differed only in their timing, the others took 18 s, where they usually take under 5.
- **Cause.** Once 4 MiB of what was new from a peer had been orphans, it was asked for nothing new. So nothing could show that this had been chance.
- **Fix.** While the catch-up goes on, such a peer is tried again after 1 s, and then after pauses that double.
- **Test.** `chains::nor_do_they_after_some_seconds_in_which_there_were_none`. In 24 stories like those above, the slowest took 4 s.
- **Cost.** Up to 4 MiB of orphans for each try, which may be fetched twice. The heals in which the others used to wait take 26 s in place of 21, like the rest.
- **Failed attempts.** Giving every new link such a run made it 5 of 12, and had a plain chain fetched twice in part.
- **Attacked:** Over a link that had brought only orphans, new payments took up to 13 s. Such a link is now tried with 256 KiB every 4 s, and they take 5 s at most in nine timings: `nor_if_the_link_has_brought_only_orphans_so_far`.
  That costs heals in which all descends from the backlog: at the peak, with four peers, a cut of 60 s takes 20 s in place of 17, and 13% of the bytes are fetched twice, where none were.
