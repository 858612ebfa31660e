# T294: in a crowd, a listener puts off a returning dialler's backlog

- **State:** open. [The rule for crowds](../../decisions/crowds.md) caused it, and stays, since the collapse was worse.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** With 61 diallers, nothing was pulled for 13 s, and the heal took 35 to 37 s in place of 22. The listener stayed ready.
- **Cause:** By reading, a new inbound link gets no permit, whatever it shows, and waits for one of two turns a second.
- **What is left:** To give a new link the next turn, and to let it keep its permit while it delivers. Nothing has been tried, since that needs the runs of 100 nodes again.
- **Test:** The case `crowd_puts_off_a_diallers_heal` is expected to fail.
