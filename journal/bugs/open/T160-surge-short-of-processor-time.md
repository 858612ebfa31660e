# T160: a surge collapses on processors that are nearly enough, and its outage costs too many bytes

- **State:** open.
- **How it showed:** With both surge scenarios on one busy VM, one run of three had a p90 of 14 and 20 s. The runs of `surge-outage.toml` that were in time had 16 and 21 B of overhead, where the limit is 8. [The figures](../../decisions/heavy-flood.md#the-figures).
- **Cause:** Not traced. Four to six times a node fell behind, and a payment then cost twice the CPU. The bytes are duplicates, probably of the orphans that returning nodes drop.
- **Tried:** Nothing.
- **Test:** `tidewire-lab testnet scenarios/surge-outage.toml --seed 2` fails on overhead. It needs 16 cores, so CI does not run it.
