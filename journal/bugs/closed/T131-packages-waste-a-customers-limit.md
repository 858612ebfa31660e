# T131: under a customer's limit, the packages use a fraction of it and give payments up

- **State:** fixed.
- **Found by:** submitting 2,000 payments at once as a customer who may send 100 a second.
- **How it showed:** That should take 20 s. After 60 s, 320 were `Unconfirmed`.
- **Cause:** Each 429 counted as a failure, so the rests grew to 8 s or more. A node saves up only one second of an allowance.
- **Fix:** After a 429 a payment rests for under a second, unless `Retry-After` says more.
- **Test:** `a_backlog_goes_at_the_customers_limit`, in `clients/tests/one_node_dies.py`. Ten seconds' worth takes 10 s in both packages, and took 31 s in Python before.
