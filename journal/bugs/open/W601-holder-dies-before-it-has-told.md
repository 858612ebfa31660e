# W601: a payment is denied if its only holder dies before it has told of it

- **Kind:** Wrong answers
- **Summary:** If a payment's only holder goes for good within a second or so of a link's start, or together with the node that it came from, others can deny the payment. It is lost unless that folder is imported.
- **State:** open.
- **How it showed:** In the search of `stories/losses.rs`. Of 2,124 fresh worlds with a loss, both [gaps](../../decisions/evidence.md) and the debts of 0.2.1 denied in 295, mostly since the holder had shown nothing. Only debts did in 42, and only gaps in 3, which have been mended.
- **Left:** By design, a holder and its live source can be lost together with no [sample](../../decisions/sparse-samples.md) among what they had.
