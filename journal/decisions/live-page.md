# A page on every node

**Status:** current, but for the measure of delivery time, which [delivery-times](delivery-times.md) supersedes.

- **The problem.** To see whether a node was well took a terminal or Grafana, and to see delivery time took a test network.
- **The choice.** Each node serves one static page of 19 kB that draws `/v1/status`, and counts how old each transaction is when it arrives.
- **The number.** The counting costs 4 ns for each transaction, of the 7 µs that one takes in all.

## Delivery time from one node

The promise runs from the OK at one node to the arrival at another, and no node sees both. But every ID begins with its stamp, and the pool is
already told the time of each admission. The difference also holds the client's delay and the error of two clocks, and the page says so.
The alert goes by the 90th percentile for that reason: a few wallets with slow clocks would own the 99th.

Timed alone, over four million random ages, as the best of nine runs:

| Counting one transaction | |
|---|---|
| As the API times its answers: reading the clock, and two atomic additions | 64 ns |
| The same with the time in hand | 15 ns |
| Plain integers that belong to the relay's thread, copied when someone asks | 4.3 ns |

All three would have been affordable. The last was also the simplest, since the node already keeps 30 s of such totals, and so the page
has a recent histogram when it first opens.

## The page

- **It polls the status**, once a second and only while it is visible. A stream of its own would have been a second description of the node to keep true.
  With 69 links an answer is 19 kB and takes 180 µs of processor time.
- **It is plain JavaScript**, with no framework and no build, so that Rust is still all that it takes to build a node. Rendering on the server
  would not do: a browser cannot send a bearer token when it loads a page. So the page is the same for everyone, is served without the token, and asks for it.
- **It cannot change anything.** Buttons to drop and ban would have meant letting some requests with an `Origin` into `/v1/admin/`.
  Peers choose some of the text on it, such as their names, so all text goes in as text, and its policy allows one script by its hash.

Screenshots at 360 and 1,280 pixels found what the assertions had not: labels on the axis that ran together, and one that a tall bar overwrote.

## The playground

`tidewire-lab testnet --play` uses the nodes and the wires of any run. A payment's times come from each node's own stream of admissions, so
what is drawn is what a ledger there would have seen. The cut is silent, as in the scenarios, and one can watch the nodes take seconds to give up
their links across it. It spreads in real time: a slowed replay would have been prettier, but half a second is the point.
