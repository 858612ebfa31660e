# T294: in a crowd, a listener put off a returning dialler's backlog

- **State:** fixed. [The rule for crowds](../../decisions/crowds.md) had caused it.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** With 61 diallers, nothing was pulled for 13 s, and the heal took 35 to 37 s in place of 22. The listener stayed ready.
- **Cause:** A new inbound link got no permit, whatever it showed, and waited for one of two turns a second.
- **Fix:** While [nothing but echoes shows a delay](../../decisions/crowds.md#crowds-that-may-be-jitter), a link needs no turn in its first 3 s, nor within 3 s of bringing something that is older than itself.
- **Test:** The case `crowd_puts_off_a_diallers_heal` now heals in 22 s, which is what the line needs. `a_new_link_needs_no_turn_while_it_brings_a_backlog_unless_peers_have_reported_a_delay` has the rule.
- **Failed attempt:** `4d3bad11` gave new links their permits in any crowd, and five pauses of nine then ended in a collapse, against three.
- **Cost:** A stranger who brings old payments keeps its own link compared with.
- **What it leaves:** In a network that really is late, a new link still waits for its turn. That is part of [T180](../open/T180-starved-machines-stop-answers.md#the-collapse-at-32-links).
