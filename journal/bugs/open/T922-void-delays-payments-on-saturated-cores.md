# T922: a void delays other payments on saturated cores

- **Kind:** Late payments
- **Summary:** If the cores are saturated and the pool is large and not cached, a new void delays other sponsors' payments: the slowest took 0.3 to 1.4 s, and 0.1 to 0.7 s without it.
- **State:** open. With cores to spare, the slowest took about 0.1 s either way. Digests of the void's period wait longer, as [the API's page](../../../docs/api.md#voids) says.
- **Cause:** Readers summarise the void's period again, and compete with the relay. They rest in proportion to their wait for a processor, which [cut the delay from 2.6 s](../../decisions/voids.md#no-stall).
- **Test:** none that fails. `tidewire-lab scale FOLDER void --cold` measures it, at a rate that saturates the cores.
