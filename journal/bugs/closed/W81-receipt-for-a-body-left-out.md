# W81: `relayed: true` for payments that were left out of a push

- **State:** fixed. It is W12 in another form, and [W107](W107-receipt-for-a-dropped-part.md) is its twin at the receiver.
- **Found by:** testing of the answers.
- **How it showed:** A node's reads failed for 1.2 s in the middle of a slow push of 14 payments. All were called relayed, and its only peer lacked two.
- **Cause:** The protocol decides what to send, and the link reads the bodies later. It left out what it could not read, and still sent the message that says that all has been sent.
- **Fix:** Each link remembers that it has left a body out (`omissions.rs`). A push then asks for no receipt, an answer to a request ends with nothing, and a pull ends with Refused.
- **Test:** Those of `omissions.rs`, and the case `relayed_true_for_a_body_left_out`, which CI runs.
- **Cost:** After a failed read, the last message of that answer is left to the repair, and that pull is made again after 3 s.
