# N72: behind a TCP balancer, `submit` and `get` never left a node that was full or cut off

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** The balancer gave new connections only to a sound node, and left the others. All lines of `submit` failed, and `get --wait` and `--until-relayed` waited in vain.
- **Cause:** Every try took the connection that the last one had kept alive.
- **Fix:** After any setback at an address, the library dials it anew, once a second at most. `ledger.py` and `wallet.py` keep no connections. Which one a browser uses is not for `wallet.html` to say, so give that two addresses.
- **Test:** The cases `submit_sticks_to_a_busy_node_behind_a_balancer` and `commands_stick_to_a_cut_off_node_behind_a_balancer`. CI runs the second.
- **Cost:** New connections while a node is `busy`.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
