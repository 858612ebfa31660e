# T191: the API token got 429 on an idle node

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** Once a customers' file named anybody, 2,050 of 10,000 waiters were refused.
- **Cause.** Nobody could hold over half of the room.
- **Fix.** For reads and keys, which cost no work while they last, that rule applies only to the last eighth. Submissions keep it throughout.
- **Test.** `reads_and_keys_may_take_all_but_an_eighth_and_a_newcomer_still_finds_room`, and the case `api_token_gets_429_on_an_idle_node`.
- **Cost.** Beside a customer with 14,000 waits, the next gets 1,000, where it got 4,000 beside 8,000. The API's token is also held to 14,000 of the 16,000 while there are customers.
- **Considered.** Exempting the API's token, by which wallets could shut out every customer. And seven times what is free, by which six flooders would have left nothing.
