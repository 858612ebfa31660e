# T1900: on processors that were nearly full, a network heals late or never after a power cut

- **Kind:** Late payments
- **Summary:** If all nodes of a network with 32 links start together under load, with under a quarter of the processors to spare, the heal takes over 30 s or does not end. With more, reads are refused for a minute or more.
- **State:** open. No OK is lost. It is what the fix of [T1470](../closed/T1470-common-restart-collapses.md) has left.
- **Found by:** measuring that fix. Five cores just carry `scenarios/common-restart.toml` with no fault. On eight it heals in time on three seeds of five, and in 41 and 53 s on a host that was short of time. It takes 48 s or does not end on six, and never ends on five.
- **Cause:** A network that catches up costs more than a calm one even with four links. Saves, ticks and comparisons take a third of the machine, and clients that try again take more. Slots keep opening meanwhile.
  On enough cores, the slots are open after 33 s, the new links are covered after 45, and the last doubts have fallen after 55.
- **Tried:** [Slower growth, no saves, rarer ticks](../../decisions/slow-start.md). Covering all new links at once did worse, in one run on a busy machine.
- **Test:** The case `full_network_returns_late_from_a_power_cut`.
