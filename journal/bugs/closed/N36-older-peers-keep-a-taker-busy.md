# N36: peers of 0.1.0 kept what lay behind a full node from getting out

- **State:** fixed. It came with the ferrying from 0.1.0 for [W35](W35-denied-behind-a-full-peer.md#a-holder-of-010), and was in no release.
- **How it showed:** In a story. A full node was one node's only peer, and also linked with a newer one and 20 honest ones of 0.1.0, among which 100 tx/s flowed. None of the lone node's 30 payments got out in a minute.
  Before that change each took at most 7 s. Four liars that posed as 0.1.0 did the same.
- **Cause:** All peers took turns in one round, and one that is busy loses its turn. The older ones kept the lone node busy as their taker, and nothing crosses back to such a giver.
- **Fix:** Older peers take turns apart, one at a time, with a second after each. The others' turns are as they were before.
- **Test:** `peers_of_an_older_release_do_not_keep_a_taker_from_giving` fails without it. With 6 to 60 older peers and up to 1,000 tx/s, payments got out within 9 s, and beside up to 12 liars within 12 s.
- **Cost:** What only a holder of 0.1.0 has comes later, and may be denied meanwhile. That is part of W35. The slowest payment, in one run each:

| Newer peers | Older ones | tx/s | Before | After |
|---|---|---|---|---|
| 1 | 1 | 100 | 8 s | 8 s |
| 1, 2 or 8 | 8 | 100 | 9 to 11 s | 16 to 18 s |
| 1 | 30 | 100 | 11 s | 34 s |
| 2 | 1 | 3,000 | 13 s | 26 s |
**Attacked:** In 12 stories with one or six older peers, one of them was paused, silent but for KeepAlives, behind a line of 1 kB/s or restarted every 3 s, or the ferry restarted.
The lone newer node's payment got out within 10 s, and that of a further, lone older one within 17 s. No real nodes were run, and the fix was not taken out.
