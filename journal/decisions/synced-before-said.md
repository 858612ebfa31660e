# A peer syncs before it says what a payer relies on

**Status:** current.

- **The problem.** Payers drop their copy on `relayed: true` or `peers_holding`, and neither proved a sync ([L84](../bugs/closed/L84-holder-has-not-synced.md)). A node also dropped its own evidence before the sync ([W264](../bugs/closed/W264-name-goes-before-the-sync.md)).
- **The choice.** Whoever is about to let evidence go asks for a sync, and waits for it. No timer stands in for one.

Only the last row was built. The others were dropped on reading the code.

| Option | Why not |
|---|---|
| Sync peers' payments each second, and tell payers to wait | It is the guess that caused W264, with another number. Every node would sync all day, and a slow disk would still lose the payment |
| Sync before every receipt | Receipts are the clock of the uplink, so a slow disk would slow down clients who never asked for `relayed` |
| Sync before every "held" | A 404 waits only a second for some peers. A slow disk would have turned a late "held" into a denial |
| After the receipt, ask the peer about each ID | A second round trip, and a peer's budget for look-ups shrinks as slices fill, so a busy gateway would run out of it |
| **Hold back only what was asked for on a payer's behalf** | Nothing is new on the wire: an AckNow, and a question with neither fuel nor time, already marked those. So earlier releases link as before, and do not sync |
