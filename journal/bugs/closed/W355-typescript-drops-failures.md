# W355: TypeScript named only 20,000 failures that nobody had looked at

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Of 25,000, the last 5,000 were dropped without a word.
- **Cause:** The list for the exit is bounded.
- **Fix:** What does not fit is named at once.
- **Test:** The case `typescript_names_only_20000_failures`.
- **Cost:** Such a failure is named even if the program looks at it later.
