# T183: the only holder of a backlog gets new payments late

- **State.** Fixed on real nodes. What the story still shows at 25 kB/s is left in [T22](../open/T22-siege-behind-a-thin-uplink.md).
- **How it showed.** In the trial `wiped-slow`, three wiped nodes copy 5 MB from one whose uplink carries 25 kB/s. Their new payments took 21.6 s to reach it at p99, where 10 are allowed. Twelve more runs took 5.9 to 16.5 s, and six broke the limit.
- **Cause.** An answer to a pull could have 1 kB for each payment asked for, whatever the line. Six links so held several seconds of history, and the holder's requests waited behind it.
  After 6 s a peer no longer answers a request, and the repair needs several trips through the same queue.
- **Fix.** For a minute after a node was drained, one answer to each peer comes to what leaves in a round trip and 0.2 s (`pull/spreading.rs`).
- **Measured.** 0.1 to 3.0 s on six seeds, and 0.1 to 3.1 s on six at `26d41601`. Both were dev builds.
- **Test.** `and_gets_what_is_new_meanwhile_though_its_requests_wait_behind_that`, at 40 kB/s. The slowest second took 13 s before, and takes 7. That story at 25 kB/s took up to 21 s, and still takes **15 s** in its worst second.
- **Cost.** In 55 s of that story, a wiped node copies about 4,700 payments at 40 kB/s, and 1,700 at 25 kB/s. With only the failed attempt it copied 4,100 and 2,600.
- **Failed attempt.** Giving a drained node the wide request window of a thin uplink: two runs of nine still took 9.6 and 15.4 s. Beside the fix it gained nothing on real nodes.
- **Wrong guess.** That the line should be divided among all who pull. With 32 links, `sole-holder-restarted.toml` then took 40 and 42 s, against 33 and 34 s before. Divided among six at most, it takes 33 s on both seeds.

## The end of the backlog

Those 33 s broke the limit of 30. A trace showed that the holder had sent nearly all first copies after 12 s, and then used a twentieth of its line for 20 s.
Peers that insist get a part of the first copies, and those had run out. They are now served while pulls take under half of what they lately did, unless the node's own submissions wait for the line.

| On seed 1, with 32 links | Heal |
|---|---|
| Before | 33.1 s |
| Probing all of history four times as often in a catch-up, which was the first guess | 29.9 s |
| **Serving those that insist on an idle line,** measured without the last condition | 23.1 s |
| Serving all on an idle line | 21.9 s |
| Ending *drained* on an idle line, which also shortens the patience with deaf links | 19.9 s |

Without the last condition, seed 284 of the `busy` search had a peer fall behind. It also fails without short answers, so it is marginal. So are new payments in that heal, at 9.8 s of 10.
