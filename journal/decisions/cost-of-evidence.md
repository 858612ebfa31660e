# What evidence costs for each link

**Status:** current.

**Problem.** [Gaps](evidence.md) are worked out for each link, in each tick, and saved for all links at once. In a calm network that was a fifth of the relay thread. After [a common restart](common-restart.md), recording and saving them was 42% of the machine.

All figures are from two cores of a crowded Xeon, with thin LTO and frame pointers.

## A calm network

`scenarios/peak.toml` at 300 tx/s. Shares of the relay thread, by `perf`, with 80 nodes before and 40 after. Next to nothing is saved there, and nothing is sent for evidence that was not before.

| What, in each tick | Before | Change | After |
|---|---|---|---|
| Looking for IDs that are due | 2.9% | It returns at once if no range waits | 0.1% |
| Applying each link's last cover again, and comparisons' ranges one by one | 1.7% | Once for each new cover. Neighbouring ranges are joined | 0.1% |
| Expiring and reviewing each account | 2.1% | An account that shows nothing is skipped. A set of ranges is a sorted list, and no longer a tree | 0.8% |
| The stamps that each link would leave | 0.9% | Hulls, without building the gaps | 0.3% |
| Who is linked and live | 1.2% | Built again only when that changes | 0.5% |
| Telling each peer its word | 1.2% | It returns at once if nothing has changed | 0.5% |
| Asking for names | 1.1% | Only on a link with claims | 0.3% |
| Whether any peer is ahead, for each link | 0.4% | Known from the last tick | 0.1% |
| **All of `absence`, `readiness`, `check`, `denial` and the saver** | **19.1%** | | **8.5%** |

Side by side with 18 nodes, a listener's relay thread took 28.9 and 30.7 ms a second, for 31.0 and 31.4, and a dialler's 13.7 twice, for 14.2 and 14.3. What is left is flat. The most is 1.3%, for answering probes.

## A common restart

`scenarios/common-restart.toml` with 48 nodes at 900 tx/s, which none of these builds recovers from. Shares of the machine, over 12 s:

| | Recording | Saving | A record, and saves a second |
|---|---|---|---|
| Before | 12% | 29% | |
| **A link's first gap is appended, and no other link is looked at. Links beyond a budget are abridged. A large record waits** | 4% | 18% | 220 to 440 kB, 2 to 4.5 |
| If all do not fit, each link gets 64 IDs or is abridged, whatever takes the room. Taken back | 3% | 13% | Mostly 23 to 120 kB, 5 to 10 |

The last row (`ab7c8170`) left lasting gaps after a plain crash in a catch-up ([T1832](../bugs/closed/T1832-crash-in-a-catch-up-leaves-gaps.md)). Samples are thinned out again, so today's code is nearest to the row before.
**It has not been measured itself, and the figures below are of the design that was taken back.**

There a record also waited 4 µs for each byte beyond 16 kB, and 0.5 s at most. That was taken back too, since it lengthened the time in which a crash forgets evidence ([W1830](../bugs/open/W1830-last-seconds-before-a-crash.md)). With 36 nodes at 500 tx/s, on three seeds, of which the last two ran beside a whole CI:

| | Saving | Heal, s | The median backlog after 25 s |
|---|---|---|---|
| Before | 27, 24, 27% | Never in all three | 7,888; 10,485; 10,765 |
| After, with some other changes of the same day | 6, 8, 7% | 23.8, **never, never** | 173; 8,157; 8,388 |

No node became ready within those 25 s, with either build.

## A heal

`scenarios/wallets-partition.toml` with 26 nodes, 1,500 tx/s and a cut of 30 s, once each. The same code took 12.1% of the relay thread, for 14.9%, and the saver's threads 5.0% of the machine, for 5.7%. The heal took 30.4 s, for 29.3 s.
So with few links little has changed: all their evidence fits in the record, which is written twice a second.

## The search

The oracle found no wrong answer in 400 usual worlds from 1,831,000, nor in 300 loss worlds from 41,000,000. In 1 and 24 of those a node stays unsure after a loss. It was 23 of the latter before.

## What that gives up

- **An abridged link has one gap, which only its peer's return ends.** It takes a list, hashes or announcements beyond the link's room, which already left such a gap. That one was narrower.
- **A new peer's first gap waits up to 0.5 s if the record is large,** as all its later ones did. That is part of [W1830](../bugs/open/W1830-last-seconds-before-a-crash.md).

## Wrong guesses

- **That a crash in a catch-up leaves lasting gaps anyway.** Beside peers that all hold the same, few hashes differ, and they match.
- **That smaller records are all it takes.** They were then saved twice as often.
- **That this cures the collapse.** It moves the edge a little. Beyond that, samples and handshakes take the time that saving did.
