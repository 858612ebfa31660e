# H98: pages that waited for peers took memory without bound

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** With one peer paused, 6,000 polling clients took a node from 156 MB to 1,120 MB.
- **Cause.** Each page kept up to 1,000 admissions, outside the limiter's books, for the 12 s that a check can take. One that a filter had emptied kept the capacity.
- **Fix.** A page keeps only its place in the log while the peers are asked, and reads again afterwards. Lookups had a bound for each client and none for all, and now have both.
- **Test.** The case `pages_that_wait_for_peers_take_unbounded_memory`, and `many_askers_stay_within_the_room_for_all_and_leave_some_for_a_small_lookup`.
- **Cost.** A page that is checked is read twice. Beyond 384,000 IDs under way in all, lookups get `busy`.
- **Considered.** Lending the page's size from the readers' 8 MiB. Fifty pages would have filled that, and shrunk everybody's chunks for as long as one peer was paused.
