# T1110: one starved node holds up a common start

- **State:** fixed. 0.3.0 has it. No answer was wrong.
- **Found by:** a story, while [T960](T960-common-start-never-ends.md) was being traced.
- **How it showed:** Among 60 simulated listeners, one that read its links 3, 6 or 9 s late left none whole after 80 s. With 1.5 s all were whole after 30 s. A node that restarted every 0.6, 4 or 9 s held nobody up, which was my first guess.
- **Cause:** Its lease lapses again and again, and each lapse threw its covers away. So it always said the greatest doubt. From 6 s on, those who dial it also give up before it has answered, so they never cover it either.
- **Fix:** Such a node keeps its covers going, and holds up only its own peers once it has covered the stamps from before its first lapse. A peer whose links never last is waited for 30 s, unless something is shown. [The decision](../../decisions/common-start.md#a-starved-node) has the two designs that lost.
- **Test:** `protocol: a_common_start_ends_though_one_node_is_starved`, and the three stories with a starved node in `common_starts.rs`.
- **Cost:** The start ends after 35 s with a lag of 3 s, after 100 s with 6 s, and after 150 s with 9 s. The starved node's own peers still refuse, which is [T180](../open/T180-starved-machines-stop-answers.md).
