# N24: the bridge carried nothing to a node that was ready, but refused whole listings

- **State:** fixed.
- **How it showed:** With `/readyz` at 200 and `follow=false` refused, no payment crossed to Tidewire. A node can stay so until expiry, if one peer has shown what it never sends, or a file cannot be read.
  Payments lose their right to cross in half that time.
- **Cause:** Since [W1](W1-denials-while-behind.md) a listing needs more proof than readiness does, and the bridge waited for both.
- **Fix:** If the listing is refused and the node then still says that it is ready, the bridge reads one with `partial=true`, and goes on.
- **Test:** `a_node_that_is_ready_but_vouches_for_no_listing_holds_up_neither_direction`. A proxy stages the refusal.
- **Cost:** A payment whose transaction is being withheld from that node may get a second, which a ledger counts once. Each round then takes two more requests.
- **Attacked:** A node that is unready for a lost parent held the bridge up in the same way: [N29](N29-bridge-and-a-lost-parent.md). By reading, the second envelope needs the payment, or a parent, to be over a minute late. Otherwise the bytes are the same.
  A real node whose `debts.txt` was damaged at three restarts was ready, and refused whole listings. A chain of 60 payments crossed to its peer, each within 1.1 s and in one envelope.
