# A bridge whose stamps need no clock

**Status:** current.

**Problem.** A node refused a client's stamp that was over two minutes from its clock. So [the first bridge](bridge.md) moved the stamp of a late
payment towards the present, in steps of two minutes, and two bridges agreed only if their clocks did. That took three clocks' evidence,
a wait for backlogs, and a record of how long a site had been in touch. It still doubled payments when a bridge and its lone node were both 70 s out ([W92](../bugs/closed/W92-bridge-with-a-clock-a-minute-out.md)),
and we had "proved" that no fix was possible.

**Choice.** The proof assumed our own contract. `POST /v1/imports` takes any unexpired stamp, so the stamp is now always the payment's time, or its latest
parent's. Six payments from 50 minutes late to 10 minutes early keep their time at a lone node, where each was moved before.

| Question | Options | Chosen |
|---|---|---|
| Import everything? | It would be one path. But imports travel only when peers compare pools, and skip the pacing of clients | Submit what a client may, and import the rest. No child is stamped before its parent, so three requests in the order late, punctual, early keep parents first |
| A payment that is dated ahead | Hold it until its time, for up to an hour, or import it | Import it. It and its descendants then reach ledgers at once. The price is that a wallet on Tidewire cannot spend it until its time |
| The validity rule | Refuse stepped stamps, or keep taking them | Keep. To change a verdict makes a new network. So a payment whose stamp is not by the rule still waits 15 s before it leaves |
| An old and a new bridge side by side | The new one could wait until an old one's envelope has come. But it cannot know that there is one, and an old one wraps anew what is stamped far ahead | Stop all old bridges first. Bridges keep nothing, and a payment can wait for an hour |

None of the other options was built. The last question was measured, with five chains that were punctual, 70 s and 600 s late, and 90 s and 600 s early.
Side by side, an old and a new bridge doubled none of the 20 punctual payments, and 70 of the 80 others. With the old ones stopped first, none of 300 was doubled or missing.

## Refusing to run

Two more bugs stayed open only because the bridge tried to serve any legacy network.

- **One link** ([N32](../bugs/closed/N32-bridge-and-recurring-damage.md)). It gave each link twice as long as the last, and still could not finish a long backlog. Now the second link is asked
  for at the start, as a replay that wants nothing. The legacy protocol has no greeting, so a link counts as granted once it brings a payment, and silence counts as a refusal only
  after the first link has brought one. Refusals after a grant only make the bridge start over, since a legacy node that has frozen must not end it.
- **Any size** ([N49](../bugs/closed/N49-legacy-payment-does-not-fit.md)). Our own stand-in allowed 100,000 B and 255 parents. Envelopes that named only some parents then needed a second listing, and
  caused N58, H62, T73 and T78. 65,536 − 10 − 64 × 40 = 62,966 B always fits.

The bridge's source went from 2,070 lines to 1,761, with its unit tests.
