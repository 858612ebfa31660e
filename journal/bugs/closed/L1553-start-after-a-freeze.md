# L1553: a node that was started after a freeze accepted before its seeds had answered

- **State:** fixed as far as the node has evidence. The rest is in [L10](../open/L10-one-wrong-clock.md).
- **Found by:** a test of the operator's tools, which tried to break the argument of [L10](../open/L10-one-wrong-clock.md).
- **How it showed:** Its machine had been frozen with its clocks while the node was stopped. Its seeds were 150 ms away, and it accepted first.
- **Cause:** Without a reboot, what the last run had been told still counted. Only a reset of links made it wait for its dials.
- **Fix:** At every start, submissions wait for the first word while a dial is under way, for 0.7 s at most. They are not refused, since a node that is cut off must accept.
- **Failed attempt:** To wait for the whole 2.5 s of a dial. A submission is turned away after 0.9 s in the queue, so that `busy` comes within a second. A restarted node beside a frozen peer or a slow name server was then `busy`, which three older cases caught.
- **Test:** The case `start_after_a_freeze_accepts_while_its_seeds_are_answering`, and `a_start_waits_for_its_first_word_while_it_is_dialling`.
- **Cost:** The first OK after a restart takes a handshake longer, and up to 0.7 s if all dials hang.
