# T241: behind a full peer, wrong clocks bring `busy` on an idle line

- **State.** Fixed.
- **Found by.** Testing of the tests that were changed.
- **How it showed.** In a story, a node whose only peer is full takes 1,000 payments a second with stamps up to 100 s ahead, and refuses some. `16d6c9c3` accepted all. The story was given a fourth node to hide that, which a second reading caught.
- **Cause.** It came with the fix of N103. Such payments cross late ([T222](T222-wrong-clocks-cross-a-full-node-late.md)), and clients are now paced by that wait.
- **Fix.** T222's. The circuit now keeps up, at about 6 s.
- **Test.** `full_holders::and_all_are_accepted_though_its_only_peer_is_full` is the story as it was.
