# T861: a gateway that fails over in a heavy flood is refused, and its chains do not recover

- **State:** fixed.
- **Found by:** `surge-outage.toml` at 175,000 a second on 12 nodes: 1.2 to 2.7% `busy`, with half of the machine idle.
- **Cause:** The standby gets the dead gateway's last second at once. That outgrew the API's 64 MiB and the 25 MiB for early children, and the relay's thread took one batch in each turn, so others waited out their 0.9 s.
  The clients then try other nodes, and a chain that is scattered so advances by one link for each crossing of the network.
- **Fix:** Both rooms and the clients' turn grow with the flood. [The journal](../../decisions/a-quarter-of-a-million.md) has the figures.
- **Test:** That scenario.
