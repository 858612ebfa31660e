# T31: bodies that waited under `--max-upload` passed for dropped

- **State.** Fixed. It came with the last rule of [T3](../open/T3-busy-with-an-idle-uplink.md).
- **How it showed.** In a story, a node with a cap of 100 kB/s was offered 320 kB/s. It accepted only 67 to 81% of its cap, and its slowest payment took 14 to 17 s.
- **Cause.** A prompt echo was taken to show that a link is empty, and so that its batches had been dropped. But a cap holds back only bodies, and probes overtake them. So batches were announced to one peer after another, and sent twice.
- **Fix.** An echo shows nothing while the cap holds back some of the flood's bodies. The node then accepts 94 to 96% of its cap, and the slowest takes 12 s, which is [T2](../open/T2-accepted-before-noticing.md).
- **Test.** `what_the_operators_cap_holds_back_is_not_announced_again_and_again`.
- **Cost.** None without a cap. Under one that is reached, a batch that really was dropped waits as long as it did before T3's rule.
- **Attacked:** only by reading. A peer that requests bodies under a cap can keep the echo's rule off, which costs no more than the above.
