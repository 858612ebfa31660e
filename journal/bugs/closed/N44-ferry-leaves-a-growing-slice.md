# N44: a slice that kept gaining did not cross a full node

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** One payment a second was spent on under a stamp that was 90 s ahead. None crossed while that lasted, and the node beyond denied them all.
- **Cause.** The ferry left a slice to the flood for 1.5 s after each arrival there, with no end.
- **Fix.** It remembers such a slice until the next crossing. It carries it once the taker has fewer than the giver had 1.5 s before, or once they have differed for four crossings and 5 s (`repair/ferry/route.rs`).
- **Test.** `ferry_routes::a_slice_that_keeps_gaining_crosses_meanwhile`; `audit/cases/ferry_leaves_a_slice_that_keeps_gaining.py`.
- **Cost.** Such a slice may be carried to a peer that the flood is also bringing it to. The node beyond still denies each payment for the 3 s or so that it takes to cross, as [W35](W35-denied-behind-a-full-peer.md) says.
