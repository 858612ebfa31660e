# T23: a node on a thin uplink got the others' payments late

- **State.** Fixed, but for what comes of [noticing late](../open/T2-accepted-before-noticing.md).
- **How it showed.** `and_it_keeps_up_with_the_traffic_of_others_meanwhile` passed only by its timing. With its start shifted, the slowest took 11 to 22 s in 9 runs of 24, against a limit of 10. Now one in 64 is over, at 12 s.
- **Cause.** The node's requests wait for seconds behind its own submissions. A peer's window is what it has delivered in the last quarter of a second, so all windows stayed at their floors: 64 for the flood, and 32 for a pull. Each such handful cost a round trip of seconds, while the downlink idled.
- **Fix.** While clients have a window, and echoes do not wait on their way back, an upstream peer may owe 2,048, and an outbound peer 512 by pulls.
- **Test.** `and_does_so_whenever_its_line_turns_thin`.
- **Cost.** For that time, an outbound peer that withholds can tie up so many.
- **Failed attempts.** Either floor alone: up to 21 s with the flood's, and 11 with the pulls'. Keeping first hops off the upstream peer's link: up to 21 s, and under siege that peer is the honest one.
