# W1267: `digest` said "they differ" of nodes that it had not compared

- **State:** fixed.
- **Found by:** a test of the clients.
- **How it showed:** Two equal nodes gave status 1, since one was of 0.2.1 and refused `--gaps`. So did a wrong token or an empty range.
- **Cause:** A difference was one error among others, and all final errors gave 1.
- **Fix:** Only digests that differ give 1. Every error gives 3.
- **Test:** The cases `digest_says_different_of_a_node_that_refuses` and `commands_tell_what_became_of_a_payment`.
