# Giving the baselines their best settings

**Status:** current.

- **The problem.** A comparison with Erlay or flooding is worth nothing if they are set up badly.
- **The choice.** Sweep each one's settings, and take the cheapest that delivers within 10 s at p99, at 8 links and at 32.
- **The number.** At their best, flooding costs a node 1,086 B of overhead for each transaction, or 140 B with short IDs, and Erlay 82 B. Erlay as in its paper would have cost 216 B.

Every figure is from one run of this command with the flags shown, on 300 nodes with 32 links unless it says otherwise:

```sh
tidewire-lab sim /dev/null --nodes 300 --set network.listening=0.3 --rate 300 --warm-up 40s --duration 20s --seed 1 --baseline ...
```

## Flooding

A node does not announce to a peer what that peer has announced to it. The only setting is how long a link collects
announcements (`--set node.batch_interval=...`): the longer, the fewer cross on the wire.

| Interval | 32-byte IDs | 4-byte IDs | p99 | 32-byte IDs at 8 links | p99 at 8 links |
|---|---|---|---|---|---|
| 100 ms | 1,348 B | | 0.7 s | | |
| 1 s | 1,149 B | 155 B | 1.1 s | | |
| 2 s | 1,108 B | 145 B | 1.4 s | 303 B | 3.1 s |
| **4 s** | **1,086 B** | **140 B** | 2.2 s | 297 B | 5.6 s |
| 8 s | 1,087 B | 139 B | 3.7 s | 292 B | 10.3 s |
| 16 s | 1,066 B | 136 B | 6.4 s | | |

No interval gets under one announcement for each link.

## Erlay

`--fanout` is the outbound peers that a listener floods to. `--margin` is added to BIP 330's estimate of the difference.
A node reconciles either with *one peer a second*, in rotation, as in the paper, or with *every peer every second*, which is faster and costs more.

| Fanout, at a margin of 50% | One peer a second | p99 | Every peer every second | p99 |
|---|---|---|---|---|
| **0** | **82.8 B** | 7.2 s | **420 B** | 1.2 s |
| 1 | 94.4 B | 6.2 s | 439 B | 1.2 s |
| 2 | 108.7 B | 5.2 s | 453 B | 1.2 s |
| 8, as in the paper | 216.1 B | 4.1 s | 501 B | 1.2 s |

| Margin, at a fanout of 0 | 0% | 20% | 50% | 100% | 300% | 600% | 1200% |
|---|---|---|---|---|---|---|---|
| One peer a second | 84.4 B | 82.7 B | 82.8 B | 84.5 B | 91.7 B | | |
| Every peer every second | 459 B | 440 B | 420 B | 400 B | 366 B | **352 B** | 357 B |

The first row misled me. A link's turn comes only every 32 s, so that run measured little but second rounds. With
`--warm-up 70s --duration 64s`, margins of 20%, 50%, 100%, **200%** and 400% gave 91.4, 85.6, 82.9, **81.9** and 83.8 B.

At 8 links (and 20%), one peer a second costs 83.0 B and takes 7.0 s. So Erlay as published is flat in the number of links, as its
authors say, and is cheapest with no flooding at all. 64 B of its cost is the full ID in `inv` and again in `getdata`.

I had guessed that a margin of 20% would do. With every peer every second, a transaction is announced over several
links at once, differences jump about from round to round, and a failed round announces a whole set at 32 B each, so a
sketch seven times the estimate pays. That is not an effect of the low rate: at 7,000 tx/s (for 2 s after 5 s) margins of
100%, 300% and 600% gave 375, 337 and 319 B.

I also tried an estimate that rises at once and falls by halves. It gave 334 B with every peer (at 600%), but 93 B or more with one peer a
second, whose rare rounds then take minutes to forget the first guess. I kept BIP 330's rule.

## What the baselines are spared

Their sketches are not really decoded: a round succeeds if the difference fits. With one peer a second at 7,000 tx/s a
round would have to find thousands of differences, and [decoding is quadratic](pinsketch.md), so this is a large gift.
