# A storm of retries that never ended

**Status:** current.

- **The problem.** After a two-second stall, clients that send one transaction a request took a node past its 2,048 connections, and it never recovered. Each new connection evicted a client that was waiting for its answer, and that client connected again.
- **The choice.** A client that waits for the node keeps its connection. Beyond 1,536 of those, the next is told `busy`.
- **The number.** Of 5,000 tx/s offered, the node had accepted only 100 to 700 a second after the stall. Now it clears the backlog within 3 s.

## How we knew

An outside audit saw it. To repeat it, a throwaway client sent 5,000 tx/s over a pool of kept-alive connections, opened another
when none was free, and tried again 100 ms after `busy` and at once after no reply, with at most 12,000 under way. The node was
paused for 2 s. From then until the load ended, it hung up on about 9,000 requests a second.

The rule had been "close the connection that has been quiet longest", made [against idle connections](node-api.md). But a client
that has sent its request is quiet too, and under overload it is the quietest. Its transaction was then often taken all the same.

## Options

All four recovered from the pause, so two harder loads told them apart. In the first the pool is full, so that 12,000 clients
retry for good. In the second, 500 tx/s come beside 10,000 connections that say nothing and reconnect when closed.
One run each, of 10 and 8 s, in the dev profile on a busy machine.

| | Full: answered a second | Full: no reply, a second | Beside idlers: accepted a second, and p99 in the last |
|---|---|---|---|
| Before | 1,300 | 10,600 | 500, 46 ms |
| A waiting client keeps its connection | 18,500 | 1,050 | 500, 57 ms |
| **And connections get a turn between any two accepts** | 20,600 | 1.2 | 500, 4 ms |
| And when crowded, each answer closes its connection | 25,800 | 0 | 500, 59 ms |
| Closing so, and newcomers wait until a connection has been idle for 1 s (`7937208`) | 21,000 | 0 | **126, 5.2 s** |

I expected the last to win, since it never closes a connection that has done nothing wrong. But the queue only moves into the
kernel's backlog, where idlers and clients look alike, and 2,048 evictions a second cannot drain it.

The turn between accepts mattered more than I had guessed: without it, connections were evicted before their requests had been read.
It is now [a turn for every 16](waiters.md#readers-starved-submitters).
Closing after each answer removes the last request in 17,000, but lets idle connections take keep-alive away from everyone. That one
is a request crossing with a close, which every HTTP client has to retry anyway. So the simpler rule stayed.
On a machine with three times more work than cores, it left 66 requests unanswered in one second of a recovery, and none after.

Children that wait for a parent could now have held all 1,536 connections for 8 s, so they may have two thirds of them.

## A refusal that shed no load

The API gave up on a batch after 900 ms in the driver's queue and answered `busy`, but the driver served it later anyway: all
100 of a refused batch, in the test. Having the driver look whether anyone still waits would leave a race, as the API could give up
just after the look. So the batch lies in a slot, and belongs to whichever thread takes it out first. A client that hangs up
withdraws its batch in the same way. Once the driver has it, the answer is always one for each member, even if the node stops.

## What mutants showed

`cargo mutants` made 164 changes to the node's submit path and 72 to the protocol's `intake.rs`. Of those that compiled, the
tests missed 19 of 143 and 18 of 64. Among them: a body of unstated length had no limit, a child was refused after 900 ms, a full
pool took a peer's transaction, and a client that hung up withdrew nothing. With tests for those, 5 and 11 of the 37 are left.
Most move a limit by one, or change when an orphan's parent is asked for and how the child is announced. One admits
an orphan to a pool that its parent has just filled.
