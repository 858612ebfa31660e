# W2038: `adopt` revives dead letters that were handed back

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** With a longer `ttl`, all 100 letters spread after they had been removed, so a payer who had paid again paid twice.
- **Cause:** What has expired stays in the pool for a while, and `adopt` did not look at the pledge.
- **Fix:** It refuses while the pool holds anything that the new lifetime would revive, and that is as old as the last letter. That ends once the node has deleted those.
- **Test:** The case `adopt_revives_a_letter_that_was_handed_back`. That depends on the node not having deleted them yet, and passed twice without the fix. `adopt_revives_letters_that_an_import_has_saved` does not.
- **What the first fix missed:** Letters that `import --dead-letters` has saved leave no trace in the folder. So `adopt` also refuses to revive what is still pledged and has expired.
