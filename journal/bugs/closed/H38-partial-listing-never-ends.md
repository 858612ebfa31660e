# H38: a partial listing repeated its parents, and might never end

- **State:** fixed. It came with the second fix for [W51](W51-partial-listing-gives-an-orphan.md).
- **How it showed:** A real node lacked one parent, and 6,001 others had come back. `follow=false&partial=true&bodies=true` gave the same 2,147 over and over, and was cut off after 121,040 lines. With 1,001 parents it ended, but gave each twice.
- **Cause:** The API winds a feed back when a step does not fit in one chunk. The feed then forgot which parents it had given early, and began them again.
- **Fix:** A feed that has given such a parent is not wound back. Its steps are written whole.
- **Test:** `a_partial_listing_ends_though_the_parents_that_are_back_take_several_chunks` fails without it.
- **Cost:** In those listings alone, a chunk can be a few megabytes, even when memory for readers is short. It counts against that memory as any other.
- **Attacked:** A real node with 6,001 parents back gave 6,052 lines for 6,052 held, parents first, with bodies and without. With the fix taken out it was cut off at 18,157.
  1,001 parents of 0.2 or 3 kB, and 300 of 60 kB, were listed exactly too. Many such listings at once were not tried.
