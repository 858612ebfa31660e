# W313: The browser's wallet sent a child without its parent

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A payment that was made before the last was answered named no parent.
- **Cause:** The last payment was noted only on its OK.
- **Fix:** It is noted when the form is sent. The child waits for its ID, and is not sent if it was not accepted.
- **Test:** The case `browser_wallet_sends_a_child_without_its_parent`; "names a parent whose answer is still on its way" in `.ci/browser/wallet.test.mjs`.
- **Other options:** To hash in the page would spare the wait, but WebCrypto is not there over plain HTTP.
- **Cost:** A child waits for its parent's answer.
