# A quarter of a million a second, through an outage

**Status:** current. It continues [heavy-flood](heavy-flood.md) and [beyond-the-ceiling](beyond-the-ceiling.md).

- **The problem.** `surge-outage.toml --rate 250000 --nodes 12` failed with 57 to 59% `busy`, while half of the machine was idle.
- **The choice.** The test network makes its payments on threads of their own. A node's room for submissions grows with the flood.
