# T180: a few starved machines stop half of all 404s and digests

- **State.** Open, and not traced. It has no test.
- **How it showed.** Among [1,360 real nodes on 17 machines](../../decisions/full-size.md), with no fault, three machines were overloaded. Only 53% of the absent IDs got their 404.
- **Likely cause.** A 404 waits for every peer that is alive, and with 32 links nearly every node has one on a slow machine.
