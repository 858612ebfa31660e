# T1357: with `until=relayed`, a stream held answers back for 10 and 20 s

- **State:** fixed.
- **Found by:** a test of the core, which checked a record of clients' requests.
- **How it showed:** At a node that was cut off, an early child whose parent followed at once was answered after 20.1 s, and a refusal after 10.1 s. Alone they take 10.4 and 0.4 s.
- **Cause:** A part waited for its receipts before it sent any answer, or began to wait for its early children.
- **Fix:** The children's tasks begin as soon as the driver has spoken, and refusals are sent before the wait for receipts.
- **Test:** The case `early_child_on_a_stream_waits_twice_for_receipts`.
