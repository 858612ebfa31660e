# Who is told `busy`, and for how long

**Status:** current. It adds to [customers](customers.md) and [one-queue](one-queue.md).

- **The problem.** On a full uplink, a customer that sent 20 payments a second was refused 68 to 79% of the time beside a bulk sender. And `busy` outlasted a thin spell by over half a minute ([T402](../bugs/closed/T402-busy-outlasts-a-thin-spell.md)).
- **The choice.** While a limit is shut, the node has an overdraft of a quarter of what it has lately accepted. A customer may draw on it while it has had less than is still free. And once late pulls end, the line is taken to carry what they did.
- **The numbers.** The light customer is never refused: none of 400 on a cap of 2 MB/s, beside an eager bulk sender that still got 5,058 a second, and beside `tidewire submit`. `busy` ends in 11 to 13 s.

## Sharing

Four limits can refuse a client: the uplink's window, its ration, the pacer, and the network's fair rate. The overdraft stands before all four, and what is drawn counts against them, so none had to learn of customers.
It is the rule that already shares the API's memory. A lone customer has always had more than the overdraft, so nothing changes for it.

| Considered, and not built | Why not |
|---|---|
| Let through whoever has had under half of the heaviest | A hundred customers that begin together would add minutes to the line's queue |
| Let through whoever is under the mean | A hundred tiny customers make the mean 1%, and one that asks for 5% is refused beside the bulk sender |
| Equal fixed parts | A lone bulk sender would leave most of the line idle |

**The cost.** With many eager customers, up to a quarter more is accepted before an overload is noticed. A light customer's payments still wait behind the others' on the line, for 0.7 s at the median.

## Ending

In the story, a listener is offered 400 kB/s while its line carries 250, and then the line is whole. These are the seconds until it accepts everything again.

| Diallers, and seconds of the thin line | 16, 45 | 24, 20 | 8, 45 | Other stories |
|---|---|---|---|---|
| Before | Over 20 | 13 | Over 20 | |
| The line doubles whenever it is clear | 19 | 9 | 17 | Strangers fall 130 s behind |
| The line counts the pulls as they are asked for | 7 | 8 | Over 20 | |
| Both | 2 | 3 | 14 | |
| Both, and a peer's last round trip counts if it is under its average | 2 | 3 | 2 | Three fail |
| The same, but doubling only after 3 s with no late pull | 7 | 8 | 8 | Payments of 60 kB on a line of 30 kB/s are late |
| Counting the pulls only then too | 12 | 12 | 11 | The same |
| **Their average over the whole spell, after a pause that allows for their size** | 13 | 12 | 11 | All pass |

**Wrong guesses.** That the slow growth was the cause: it grew from next to nothing, so doubling alone still took 19 s. And that the pacer's limit had to grow faster too: in eight worlds that changed nothing, so it was left out.

**What is left.** With payments so large that one for each peer takes the thinnest line over 3 s, the pause is up to 20 s, and `busy` lasts that much longer.

## Ending, again

The case went on failing now and then ([T961](../bugs/closed/T961-busy-still-outlasts-a-thin-spell-at-times.md)). The story's three worlds had missed two causes. Thirty found both: 2 to 24 diallers, lines of 125 and 250 kB/s, and spells of 30 to 60 s.
Each row adds to the one above. The real runs are of the case, six or ten side by side on five cores of an overloaded machine.

| | Worlds over 15 s, and the worst | Real nodes: the share accepted from 10 to 15 s, and from 15 to 20 s | Other stories |
|---|---|---|---|
| Before | 4, 30 s | 0 to 27% in five of six; 14 to 81% | |
| A pace whose peer has stopped pulling grows as the ration does | 2, 21 s | Not run | Not run |
| A line has room once it has been clear for 3 s | 0, 14 s | 52 to 100%; one of six fell back to nothing for 15 s | Strangers fall 46 s behind |
| **Only if pulls are under half of their most, too. And the spell ends once receipts show four times their average** | 1, 18 s | 70 to 100%; 100% in all ten | All pass |

**Why a clear line is not enough.** Three strangers with small pulls kept a line of 90 kB/s full for minutes, and no receipt was late.

**Why one run fell back.** A spell outlasts its pulls by up to 20 s, and the clients' window lasts as long. Followers that were late by their own fault filled that window. Why they stayed late was not traced.

**Wrong guess.** The last section says that a faster growth of the pacer's limit changes nothing. The failed run showed the cause all along: its shares grew by 1.65 in 5 s, which is the pacer's gain and twice the ration's.

**What is left.** With 24 diallers, one world takes 18 s. They pull their backlog for most of that time.
