# T300: a listener that only pulls a dialler's own payments is often unready

- **Kind:** `not_ready` without need
- **Summary:** A listener whose only peer is a dialler that does not push to it can be unready for much of the time, if that one's clients' clocks are ahead. *No fault needed.*
- **State:** open. It is what was left of [T79](../closed/T79-fed-by-pulls-among-wrong-clocks.md). No answer is wrong.
- **Found by:** a run of all the cases.
- **How it showed:** One dialler joins five listeners, and its clients' clocks are 1.5 s ahead. A listener that is none of its first hops was ready in a third of the looks. In two more runs of each, the worst was ready in 57 and 58% on `16d6c9c3`, 59 and 72% on `685ff5d1`, 47 and 100% on `5d1a3c28`, and 85 and 100% on `58c51d32`. The machine was crowded.
- **Cause:** That of T79. A dialler's own payments go only to its `--first-hops`. The others pull them, and stamps ahead of the flood's seconds pass for a backlog.
- **Measured again:** All five were ready in every look, in four runs of four. No change is known to have cured it, so it stays open.
- **Wrong guess:** That some change had cured it, since the case had passed twice. It asks only for half of the looks.
- **Fix:** None was tried. A higher `--first-hops` at that dialler avoids it.
- **Test:** The case `diallers_own_payments_keep_listeners_unready` is expected to fail, and often passes.
