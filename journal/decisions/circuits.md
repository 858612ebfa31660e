# Linking round a full node, or through it

**Status:** current. It supersedes [the trial of a carrier](full-node-as-carrier.md), and the ferry that [W35](../bugs/closed/W35-denied-behind-a-full-peer.md) describes.

## The problem

A full node passes nothing on, and may be all that joins its peers. It used to compare them itself, two at a time, and *ferry* one's pull to the other.
That was a second repair, of 1,545 lines and five messages of its own, and it had to learn again all that the first knew. Five of its bugs were open, each with a story that was expected to fail.
Every change to comparing or pulling would have had to be made twice.

## What was chosen

1. **A full peer takes no outbound slot**, up to eight of them, so its diallers link round it.
2. **They also open circuits through it.** It copies messages from link to link, and the ends run the ordinary repair. A full peer extends the circuit in turn.

[The protocol](../../docs/protocol.md#circuits) has the rules. The repair finds a circuit's far end by its link ID, but no list of peers has it. So it has no vote and never vouches unless some code asks for that by name.

| In stories | The ferry | Circuits |
|---|---|---|
| [N45](../bugs/closed/N45-ferry-falls-behind.md): 7,000 tx/s through two full nodes | Falls ever further behind | All within 12 s of the load's end |
| [T81](../bugs/closed/T81-distant-peers-take-turns.md): 20 MB to four peers, over round trips of 400 ms | 30 to 60 s | 27 s from the heal, of which 8 pass before the link is back |
| [T43](../bugs/closed/T43-strangers-dilute-the-crossings.md): among 4, 16, 40 and 70 strangers | 9, 21 and 131 s, and 276 s among 100 | 6, 11, 13 and 21 s, the worst of eight. Among 118, still over 30 s |
| [T34](../bugs/closed/T34-ferry-unsettles-sound-peers.md): a young node that is brought late stamps | Unready for 24 s | Stays ready |
| [H76](../bugs/closed/H76-ferried-load-beyond-the-limit.md): what may wait for a peer | 5 MiB beside the link's own | 1 MiB |
| A row of 18 | Never crosses | Crosses |

## Where it departs from the plan

The plan was the trial's tunnels, opened by the full node between each peer and two hubs, and nested for rows, in 450 lines.

| Planned | Built | Why |
|---|---|---|
| The full node opens them | A node with room does | It then bounds its own cost, and nothing is spent where all are full |
| Two hubs in rotation | Each link's circuits go to all others in turn | A stranger that is a hub passes nothing on. Reasoned, not tried |
| Nested for rows | Extended, with a label on each link | Credit is then for one link. From end to end, 1 MiB over 400 ms is less than the peak |
| Delete `uncrossed`, `bypass` and the conduit | All stay | A digest left out what was still crossing. The other two do not serve the ferry |
| 450 lines | 750, and 135 for the wire | The trial's 200 had no credit, rows, rotation or limits. So the protocol is only some 570 lines shorter |

## Each step, and our wrong guesses

The first build passed 113 of 117 stories. For T81, this is what the slowest of the four peers had after 30 s, of 330:

| Change | Had | |
|---|---|---|
| The window is divided among a link's active circuits | 149 | Pulls come in bursts, so most shares lay unused |
| It shrinks only by what the others have queued | 302 | |
| Four circuits are opened at once through a new carrier, and the window is 832 KiB in place of 768 | 319 | |
| Circuits are probed by counts, and swept after a second | 326 | We had blamed the start. It was not that |
| A holder counts a link's circuits as one taker | All, at 27 s | It had sent each slice to one of them and refused the rest, who then fetched it from each other through the same carrier |

- **Pulls along a circuit passed for the pace of the holder's own uplink**, and it turned `busy` at 60 tx/s. They no longer count.
- **Stamps were unproven only from the last delivery on**, as with the ferry. But the repair takes the newest first, and a digest left out the oldest. Now all are.
- **Almost any delivery did that.** With late stamps, and one batch in 50 missed by the flood, sound peers of full nodes then doubted in 71% of all looks, against 0.4% without circuits. Now it takes a backlog, and they doubted in none.
- **A far end had a stranger's floor of 8 transactions.** Over 800 ms its window hardly opened, and the oracle's seed 7102617 was late, which it had not been with the ferry. Circuits through outbound peers now share a floor as those peers do.
- **Sweeps yielded to a circuit's queues, for 3 s at each step.** With four of the audit's trials sharing one core, `ferried` and `convoy` had a ready node lack a payment for over 30 s in three of four runs. The ferry did not, in two.
  In a story the tail of a backlog took 17 s, and without the pause 10. In eight more runs no payment was that late while a node was full. But in three of `ferried` one was at the end, while the node in the middle had room again and took 25 s to catch up.
  Most of the eight also outlasted the audit's patience, and we have no run of the ferry under the same load. On eight cores, `convoy` passed three times of three before this change.

## Between releases

Only a direct link carries. We guessed that questions would keep the answers right meanwhile, and they did not. On real nodes (`audit/cases/denied_beyond_a_full_node_between_releases.py`):

| Of `c1710f9c` | What stops a wrong denial |
|---|---|
| The node that is asked | It takes a peer without the ferry for one of 0.1.0, and doubts while that describes the last seconds as empty. A full node now describes them even if both agree, as they do in a quiet network |
| The full node | Its Sources show that it is full. It sends none if it has over 33 peers |
| Only the holder | This one was denied at first, since a sure peer overruled the full node's doubt. Full now also says whether some peer knows no circuits |

None of that helps if the full node has only dialled in. The price is that one full node can stop its diallers' 404s for as long as an upgrade takes, which W35 had once rejected. A wrong answer is worse.

## What it costs

- A carrier of a quiet network receives about 3 kB/s for each peer with room.
- Among 14 nodes, three of them full, at 1,000 tx/s with a quarter of the stamps late, overhead is 46 kB/s a node, against 27 without circuits. Nothing tells a node that it has another way, so it keeps looking.
- Where all pools fill together, as in `full-pool.toml` on 40 simulated nodes, overhead and delay are as they were.
- A carrier decodes each cell twice, since it queues bytes.
