# H30: liars could use the ferry's messages to load a node

- **State:** fixed. It came with [W35](W35-denied-behind-a-full-peer.md)'s fix, and was in no release.
- **How it showed,** in stories:
  1. One stranger's Invites had any node, full or not, make and send 230 MB of Orders in 5 s, which took most of a core. Its Splits got 1.5 MB.
  2. A peer of a full node answered each pull with copies and expired transactions. The full node passed on 12 MB of them in a minute, to peers that the liar could not reach itself.
  3. It sent nothing and said that there was more. The taker then made one order after another for 4 s.
  4. It sent forged orphans. They stayed on the honest ferry's account at the taker for three minutes. Once the ferry had room again, a chain that it flooded came up to 6.6 s late.
- **Cause:** A filter was priced like a hash, at a nanosecond a key. And the ferry passed on whatever the giver said.
- **Fix:** Each element of an Order costs 100 ns of the inviter's budget. The ferry carries only what the order's filters ask for, and that once. An empty load ends its slices.
  The taker drops a ferry's orphans if they get nowhere, 5 s after the last has come.
- **Test:** The first four in `protocol: ferry_attacks.rs`. Each fails without its fix.
- **Cost:** None seen. The Invites now get 3.8 MB.
- **Not covered:** New orphans that pass the validity rule are still carried, a load in each round trip, while the liar has a crossing. A ferry holds no parents, so it cannot tell them from a backlog of chains.
- **Attacked:** In 233 random stories, by a giver that sends old copies, stamps that were not ordered and orphans, and up to 500 Invites a second to the ferry. No peer got a duplicate or lost its link, and honest payments crossed within 4 s.
