# W1555: a lone node ignored the uptime since its reboot

- **State:** fixed.
- **Found by:** a test of the operator's tools, which tried to break the argument of [W265](../open/W265-lone-reboot-serves-the-expired.md).
- **How it showed:** Its machine had been up for longer than a lifetime when the node started. It served a payment from before the reboot for another lifetime.
- **Cause:** The uptime was used only within one boot.
- **Fix:** On the same machine, by `/etc/machine-id`, the new uptime counts as downtime. If it is the greater one, only the difference does, since a container may get a new boot ID and keep its host's uptime. Never more counts than the wall clock shows, and what this expires stays on the disk and gets 503.
- **Test:** The case `lone_node_ignores_the_uptime_since_its_reboot`, and `after_a_reboot_the_uptime_of_the_same_machine_is_a_part_of_the_downtime`.
- **Cost:** A line in `state`. A folder that moves to a clone with the same machine ID, from a clock that was a lifetime behind, has its living payments withheld.
