# T270: an overload crossed a full node with a cap in up to 15 s

- **State:** fixed.
- **Found by:** The stories for [N103](N103-never-busy-behind-a-full-peer.md).
- **How it showed:** The origin refused what the cap could not carry, and nothing was lost. But the slowest took 12 to 14 s in stories, and bursts took 15 s at p99 on real nodes.
- **Cause:** The pacer counts a body as sent once the full node has it. That granted 832 KiB whatever its cap, so the queue stood where the origin could not see it.
- **Fix:** A carrier with a cap grants each circuit half a second of that. The pacer is unchanged.
- **Test:** `busy::pulled::what_crosses_its_cap_takes_under_ten_seconds`, which was expected to fail. It is the second column here.

| The carrier grants | Twice the cap: slowest, and accepted a second | Bursts |
|---|---|---|
| 832 KiB | 14.3 s, 452 | 10.1 s, 210 |
| One second of the cap | The same | The same |
| Half a second | 6.6 s, 470 | 9.8 s, 202 |

At 1.2 and 4 times the cap, the slowest now take 8.4 and 6.5 s. All these are of an overload's third minute. [Its first seconds](../open/T2-accepted-before-noticing.md) are still late.

- **Wrong guess:** That 4 s of the cap waited at the carrier. The second row shows that it was under one.
- **Cost:** By arithmetic, one circuit cannot fill the cap over a link whose round trip is longer than half a second.
