# N107: Python's outbox lacked what a node had stored before the wallet was killed

- **State:** fixed. The fix of [W270](W270-rejected-payment-is-sent-later-as-an-ancestor.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** A wallet got SIGTERM while it waited for a peer's receipt, and its node then died. The next run's child ended `Unconfirmed`, and neither arrived.
- **Cause:** Nothing was written to the outbox before an answer came.
- **Fix:** A payment's file is written as a draft when it is queued. Another process, or `submit --outbox`, takes a draft by renaming it, and its writer removes it before it says `Rejected`. Only one can succeed, and a writer that loses says `Unconfirmed`.
- **Test:** The case `python_outbox_lacks_what_was_accepted_before_a_kill`; `python_rejects_what_another_process_has_sent`.
- **Other options:** To count a draft only once its writer is gone needs process IDs, which containers reuse, or locks, which differ by system. It was not built.
- **Cost:** With a folder, a second file is written and removed for each payment.
