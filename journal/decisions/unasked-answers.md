# Answers that nobody had asked for

**Status:** current.

> **The figures are of the first design** (`d40050c`). The remedies remain: see [the last section](#in-the-second-design).

- **The problem.** An answer that matched no open request was assumed to be merely late, and dropped after it had been decoded. Each zero byte of it became a fingerprint of 16 B, so every link could hold 4 MB, for free.
- **The choice.** A node counts the answers that it is still owed, and closes a link that sends more. Every list has a limit, and nothing is decoded until the protocol has room for it.
- **The number.** Under 114 such links a node took 383 MB and all of a core, and stopped relaying. Now it takes 41 MB and 6.1 s of CPU in the run, against 38 MB and 3.9 s without the attack.

That is `tidewire-lab testnet scenarios/unasked-answers.toml --seed 1`, one run each, on an overloaded machine. The three remedies were measured only together.

## Why three

- **Limits alone still cost CPU.** A well-formed list of 12,288 short IDs can be 1.5 kB on the wire and 200 kB in memory.
- **Closing alone lets the first message through**, of which every new link may send one.
- **Those two leave other messages.** An announcement grows on decoding in the same way, and anyone may send one. Each link used to decode a message and then wait for the driver with it. Now it waits first.
  A batch of the smallest transactions swelled too, so it holds at most 2,048.

An honest answer can come after the asker has given up. Remembering which questions had timed out would need a table with a bound, and a count for each link does as well.

## What is left

An announcement beyond a peer's limit is still decoded before it is dropped, and the link stays open, since an honest peer can be over its limit too. That costs processor time and no memory.
Reading each link at a limited pace would end it, and was not built.

## In the second design

It keeps the three remedies, and needs no count, since answers come in order and a question stays open until it is answered.
At `7ea11af` the same command gave the besieged node 42 MB and 9.3 s of CPU, and every promise was kept. With `--set hostile.siege=false` it took 42 MB and 5.0 s. That is within twice the usual, but not by much.
