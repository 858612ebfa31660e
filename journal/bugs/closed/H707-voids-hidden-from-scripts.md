# H707: ledgers that use `watch`, and digests in Rust, were not told of voids

- **State:** fixed.
- **How it showed:** `watch` printed void payments like any others. `Digest` had no `voids`, so a program could not tell which digests it may compare. `get` and `watch` printed 272 bytes of keys and signatures behind the terms, and Rust had no way to take a payment apart.
- **Fix:** A follower logs each new void. `watch --json` has `void`, `payer` and `terms`, and the other formats print the terms. The client has `Digest::voids` and `Signed`.
- **Test:** `the_commands_print_a_payments_terms_and_say_at_once_that_it_is_void`, and that of [H700](H700-old-register-spares-a-leaked-key.md) for the digest.
