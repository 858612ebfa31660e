# T260: after a short loss of packets, another read closed a submitter's connection

- **State:** fixed. It was a regression of the fix of [T246](T246-dead-machines-streams-keep-their-room.md), and no release had it.
- **Found by:** the attack on the fixes of the API.
- **How it showed:** A connection lost packets for 3 s during a read, recovered, and submitted a child. Another read then met `open-reads`, and the child's connection was closed without an answer.
- **Cause:** The verdict of one check stood for 5 s.
- **Fix:** A connection that is told to give way checks again that it is still a reader's, and still unresponsive.
- **Test:** The case `blip_lets_a_read_close_a_submitters_connection`.
- **Cost:** None.
