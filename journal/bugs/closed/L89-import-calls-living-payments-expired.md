# L89: an import called living payments expired

- **State:** fixed.
- **Found by:** trying what the documents and the journal admitted.
- **How it showed:** On a machine three hours ahead, 100 payments that were seconds old went to a new node without a seed: `Complete. … Expired: 100`.
- **Cause:** The command's own clock counted as a second opinion, though it was the same clock.
- **Fix:** Expiry needs the word of the node's peers, of the `state` beside the source, or of the operator (`--clock-is-right`), and no word of that `state` against it. See [the balance](../../decisions/import-by-balance.md).
- **Test:** The case `import_calls_living_payments_expired`; the tests in `import/terms.rs`.
- **Cost:** A partly expired backup that is restored into a network of one after a reboot gives status 1 without the flag. What lives is restored all the same.
- **Not built:** To accept only the word of peers. A network of one could then never start afresh without the flag.
