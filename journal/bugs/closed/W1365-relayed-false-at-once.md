# W1365: `relayed: false` came without any wait

- **State:** fixed. It came with the fix of [H1353](H1353-followers-of-a-large-payment.md), and was in no release.
- **Found by:** an attack on that fix.
- **How it showed:** With the API on several threads, a whole part got `relayed: false` within milliseconds about once in 30 s.
- **Cause:** A borrower tried the lock of the line for memory, to see whether anybody waited. That also fails while another thread makes the same test.
- **Fix:** It counts those who wait.
- **Test:** `threads_that_borrow_at_once_are_not_taken_for_a_line`, and the case `relayed_is_false_without_any_wait`.
