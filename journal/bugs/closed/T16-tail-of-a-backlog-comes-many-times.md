# T16: on a thin downlink, the end of a backlog came from up to eight peers at once

- **State:** fixed.
- **How it showed:** `large_transactions_come_down_a_line_of_one_megabit` allows 85 s. It took 85, and 77 to 90 s when the cut was moved by less than a second. Of 120 transactions, 26 to 50 came twice.
- **Cause:** A slow peer leaves to others what they owe, but only until its claim has waited for a fixed time in all. By the end of a long backlog every claim had.
- **Fix:** Each slow answer of that peer begins the wait anew, for four times as long as it queued.
- **Test:** That story, unchanged, which took 86 s just before the fix. It now takes 69 s, and 68 to 77 s at eight timings, with 8 to 23 twice.
- **Cost:** Strangers that take turns at owing a slice can keep a slow peer from it for that time after each answer. They could already make it rest for twice as long.
- **Attacked:** Its story was run again, and nothing more.
