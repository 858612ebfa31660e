# N1407: `endorse_all` returned payments that no node took any more

- **State:** fixed.
- **Found by:** a test that followed the manual as a new user.
- **How it showed:** At the default limit, a payroll of 200 returned after 140 s with no error. The first 80 were too old, and had used up the limit.
- **Cause:** Each endorsement renewed the patience, and nothing was returned before the last.
- **Fix:** All three wallets return once the first result is half of `max-clock-error` old, with `Unavailable` for the rest. A sponsor may say what that is; otherwise it is taken to be two minutes.
- **Test:** The case `endorse_all_returns_payments_that_are_too_old`; `a_payroll_returns_before_its_first_payments_are_old`, in `clients/tests/paying.py` and in the Rust client's `gateways.rs`.
- **Cost:** A call that used to get all through in one to two minutes now leaves some for a second call.
