# What the API costs

**Status:** current. It adds to [gateway-path](gateway-path.md).

- **The problem.** The API's thread was a third of a calm node's processor time at the peak, and single submissions trailed Redis's.
- **The choice.** The feed's lines are written directly. A plain submission goes round hyper, and at a low load the store's writer sends its answer. What is in memory is looked up without a reader.
