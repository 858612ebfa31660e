# H18: the bridge hung on a half-open link

- **State:** fixed.
- **How it showed:** After the legacy node's machine had lost power, the bridge did not dial again in 120 s.
- **Cause:** It writes only when Tidewire admits something, and the link had no keepalive.
- **Fix:** TCP probes a link after 10 s of quiet, and gives it up after 30 s. A dial has 15 s. Also, a node that is not ready
  made the bridge start over every second, and carry nothing. It now carries what that node admits, and waits with the other
  direction.
- **Test:** `a_link_whose_other_end_has_vanished_is_given_up_within_half_a_minute` checks the socket. With packets really
  dropped, the bridge had dialled again 11 s after its last payment.
  `what_a_node_accepts_while_it_is_not_ready_crosses_and_the_rest_follows_once_it_is`.
- **Cost:** A probe every 10 s on a quiet link.
- **Attacked:** the bridge also waited for good for a Tidewire node that had frozen, though its balancer had moved on. Each
  request now has 30 s, and a batch 90 s: `audit/cases/bridge_hangs_on_a_frozen_node.py`.
