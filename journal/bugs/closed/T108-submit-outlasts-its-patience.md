# T108: `submit --whole` went on for many minutes after its only node had died

- **State:** fixed.
- **Found by:** The attack on the fix of N68, which had caused it.
- **How it showed:** A chain waited for its first parent, a later line was accepted, and the node died. Each 64 lines of the chain then took 30 s to fail.
- **Cause:** It gives up only at a line that no later one has overtaken, and every line of the slow lane had been overtaken.
- **Fix:** That counts only while something has been accepted within the patience.
- **Test:** The case `submit_outlasts_its_patience_at_a_dead_node`, which CI does not run.
- **Cost:** None known. Lines that are under way still take their patience, so it can end after two or three times that.
- **Attacked:** Not yet. [The list of tests](../../testing.md) has the finds.
