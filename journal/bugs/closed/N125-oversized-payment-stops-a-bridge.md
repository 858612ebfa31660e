# N125: one legacy payment of over 100,000 B stopped a bridge

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** Nothing behind it crossed, and the bridge started over each second.
- **Cause.** Such a frame ended the link, and each new link brought it again.
- **Fix.** Frames of up to 32 MiB are read, so the payment is barred with its descendants. A greater length is taken for another protocol.
- **Test.** The case `one_oversized_payment_stops_a_bridge`.
- **Cost.** A frame can take 32 MiB for a moment.
- **Considered.** Skipping the frame. Without its ID, its descendants would have crossed.
