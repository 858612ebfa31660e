# T270: an overload crosses a full node with a cap in up to 15 s

- **State:** open.
- **Found by:** The stories for [N103](../closed/N103-never-busy-behind-a-full-peer.md).
- **How it shows:** The origin refuses what the cap cannot carry, and nothing is lost. But the slowest take 12 to 14 s in stories, and bursts took 15 s at p99 on real nodes.
- **Cause:** The pacer counts a body as sent once the full node has it. Up to 832 KiB wait there, which is 4 s of that cap.
- **Not tried:** Counting a body only once the carrier has returned its credit.
- **Test:** `busy::pulled::what_crosses_its_cap_should_take_ten_seconds` is expected to fail.
