# N23: a backlog never crossed a line that could not carry a full batch in a minute

- **State:** fixed.
- **How it showed:** At 400 kbit/s, none of 100 payments of 40 kB crossed. After an hour the bridge would have dropped them, and all behind them.
- **Cause:** The bridge filled each batch, up to 4 MiB. A node gives a body a minute, so it refused each, and the bridge sent the same again.
- **Fix:** The first batch has 15 kB. Each next one is sized to take 15 s at the pace of the last, and is at most four times as large.
- **Test:** `a_backlog_crosses_though_no_full_batch_would`, and `audit/cases/bridge_never_gets_a_full_batch_through.py` on a real line.
- **Cost:** A burst after a quiet spell takes up to four more rounds, of about 50 ms each.
- **Attacked:** A real line fell from 20 Mbit/s to 400 and to 200 kbit/s once the batches had grown, with 3.2 MB still to go. All crossed, in 138 and 207 s, and the bridge never started over.
