# T187: followers of a few keys fell behind

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** 2,000 wallets followed two keys each at 7,000 payments a second. Payees heard 1.3 to 3.9 s late at the median, and some not in 20 s.
- **Cause.** Only `key=` used the watcher and the filters. Each feed with a set read every admission itself.
- **Fix.** `key=` is now a set of one, and any set of up to 4,096 keys is listed with the watcher.
- **Test.** `followers_of_a_few_keys_share_one_reading_of_the_log_and_get_their_payments_in_order`, and the case `followers_of_a_few_keys_fall_behind`.
- **Cost.** 40 B for each such key, out of the 128 MiB for all sets. Larger sets still read for themselves: with keys of 32 B, the room allows about a thousand.
- **Considered.** Listing the keys anew for each wait, as one key was. By estimate a set that is paid every 10 ms would then have cost twenty times what reading does. So a feed stays listed, and only its channel is renewed.
