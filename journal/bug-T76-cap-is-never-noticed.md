# T76: a capped node with one peer never says `busy` at one and a half times its cap

- **State:** open. It is the same at `9969ad98`, and 0.1.0 says `busy`.
- **Found by:** testing of delivery.
- **How it showed:** With no fault. A node with `--max-upload 200kB` and one peer was offered 300 kB/s for 35 s. It accepted all, and p99 was 22 s and growing. With two peers it notices.
- **Cause:** Not traced. Batches that lapse may keep what is held up below the bar for a window.
- **Tried:** Nothing yet. The node knows its cap, and need not infer this from receipts.
- **Test:** The case `cap_is_never_noticed` is expected to fail.
