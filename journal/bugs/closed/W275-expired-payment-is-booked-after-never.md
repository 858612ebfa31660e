# W275: The guide said that a ledger would never book an expired payment

- **State:** fixed.
- **Found by:** testing of what the project's own pages mention.
- **How it showed:** A ledger whose books were locked booked a payment after the node had said `expired`.
- **Cause:** Expiry binds nodes, and not ledgers. The node's answer and the ledger were right, and the guide's conclusion was wrong.
- **Fix:** The guide now says when "not booked" is final: once the ledger has booked a whole last page that it asked for after the expiry.
- **Test:** The case `expired_payment_is_booked_after_never`.
- **Other options:** To have the ledger drop what has expired since it was read would lose a delivered payment, and a pause after that test would bring the race back.
- **Cost:** A payer must know how far the ledger has read. The case checks only that the wrong sentence is gone.
