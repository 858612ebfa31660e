# When a stale line gives way

**The problem.** A line is *stale* if every node in reach finds it too old, and one that is out of reach may hold it. Payloads keep their order, so it holds up the rest of `submit`'s input.
T311's fix shortened such a line's patience to 10 s if more input was waiting. A test found three faults in that:

| | What it got wrong | Showed |
|---|---|---|
| T2072 | Who is held up. At speed, those are in the queue's head, and not in the input | No answer in 90 s |
| T2073 | What the 10 s are. As a patience, they also ended a run whose nodes were all away for a moment | All input dropped |
| T2074 | Whose they are. Each batch of 32 kB had its own | 237 s |

All three come from keeping the rule in one line's patience, when it is about an outage and the queue.

**The rule** is in `client/src/network/queue/stale.rs`. The queue notes when stale lines began to hold up others, and all lines that were taken or stamped by then share the 10 s from that time.
After those, a line ends with its next round in which it is stale. Its patience is untouched. Once one has ended, those behind it pass over, for one round, the nodes that it could not reach.

**A wrong guess** was that a node in reach says `clock`. If the silent node had announced the payment, it says that it cannot tell, for the payment's whole life (T2082). That now counts too.

A second was that the lines of an outage have all been taken when it shows. Whole transactions can grow old in the input, and each batch of those then waited anew. So stamps count too.

**Options,** none of which was built:

- *Only share the 10 s.* By count, that is not enough: each of 125 batches would still wait 5 s for a frozen node.
- *End all older lines with the first.* The spare may have some of them from the frozen node, and would say `accepted`. So each still gets its round there.
- *One time for the whole run.* A second outage would get no wait at all.
- *Begin the time anew with each stale line.* With an endless input of old transactions, none would ever end.

**Cost.** A file of 1,500 lines that are all stale now has its first batch end as unknown after 10 s, though the rest will fare no better. The queue cannot know that before it has offered them.
