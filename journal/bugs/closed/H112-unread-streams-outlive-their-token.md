# H112: streams that were not read outlived their token

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** 150 s after a reload both were open, and the new token got 429 for `open-reads`.
- **Cause.** A stream noticed the revocation only when it was polled, which a full socket prevents.
- **Fix.** A task beside each stream waits for that, and closes the connection.
- **Test.** `a_stream_that_is_not_read_ends_with_its_token`, and the case `stalled_streams_outlive_their_token`.
- **Cost.** One small task for each stream that has a token.
