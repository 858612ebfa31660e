# T104: `get` gave up on a node that had answered, after a pause of its own

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** It was stopped for 37 s. On waking it said "no answer", and ended with status 3.
- **Cause:** Its timer fired before the socket was read, and the pause had used up the patience.
- **Fix:** A request whose timer fires over a second late gets its time once more.
- **Test:** The case `paused_get_gives_up`; `client: a_pause_of_the_client_is_not_taken_for_silence`.
- **Cost:** A client that has been paused takes twice as long to leave a frozen node.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
