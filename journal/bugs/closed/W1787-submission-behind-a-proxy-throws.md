# W1787: a TypeScript submission threw if it was read through a `Proxy`

- **State:** fixed. No release has had it. It came with [cheaper submissions](../../decisions/speed-of-the-clients.md).
- **Found by:** a test of that change.
- **How it showed:** Behind a `Proxy`, as in reactive state, `result` threw a `TypeError` for a payment that was accepted.
- **Cause:** The getter called a private method on `this`, which was the proxy.
- **Fix:** It calls a function that is bound to the submission.
- **Test:** The case `typescript_submission_behind_a_proxy_throws`.
