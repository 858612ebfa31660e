# W2044: a node with a gap rests, and its peers then deny

- **State:** fixed.
- **Found by:** a test of the cures for slow nodes and common starts.
- **How it showed:** A holder died as it delivered to a node, whose peers rightly gave 503. When that node was slowed and rested, they gave 404.
- **Cause:** Its statement shows what it holds, and not what it is owed.
- **Fix:** No rest begins while the node has a gap, or lacks an ID that was named.
- **Test:** The case `rest_silences_a_first_hand_doubt`.
- **Cost:** A slow node with a gap stops its peers' answers, as before.
- **What is left:** [W2048](../open/W2048-gap-that-opens-during-a-rest.md).
