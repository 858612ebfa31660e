# W601: a payment is denied if its only holder dies before it has told of it

- **Kind:** Wrong answers
- **Summary:** If a payment's only holder goes for good within a second or so of a link's start, or together with the node that it came from, others can deny the payment. It is lost unless that folder is imported.
- **State:** open.
- **How it showed:** In the search of `stories/losses.rs`. Of 2,124 fresh worlds with a loss, both [gaps](../../decisions/evidence.md) and the debts of 0.2.1 denied in 295, mostly since the holder had shown nothing. Only debts did in 42, and only gaps in 3, which have been mended.
- **Beside 0.2.1:** In 2,000 worlds in which the source dies too (seeds from 2,000,000), `0a6ee3c6` denied in 119 and debts in 173. The holder never has four peers there. With [sparse samples](../../decisions/sparse-samples.md) forced, as at a node with 32 links, it was 141.
- **Left:** Of those, debts on `94cdde53` got these right:

  | Seeds | Cause |
  |---|---|
  | 2000663, 2001428, 2001772 | Only with sparse samples. The holder and its live source are lost together, no sample is among what they had, and other payments make up each count |
  | 2001425, 2001941 | A wiped node is ready before it has probed a holder that only dials, and has delivered nothing. Only the timing of the lane up to the present shows that, with debts too. That lane is held back |
