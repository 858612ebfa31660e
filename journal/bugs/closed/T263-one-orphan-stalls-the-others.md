# T263: one missing parent sent all other payments to a cut-off spare

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** They took 10 to 12 s, again and again. N113's fix caused it.
- **Cause.** Only a limit kept the submitter from a spare that had not caught up.
- **Fix.** A missing parent does too, while the last node takes payments or has yet to be offered some.
- **Test.** The case `one_orphan_stalls_all_other_payments`.
- **Cost.** None.
- **Failed first.** The rule asked that a payment had got through, which none has if the orphan comes first.
