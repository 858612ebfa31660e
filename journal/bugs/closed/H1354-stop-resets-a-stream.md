# H1354: a clean stop reset a stream whose answers were still on their way

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** At 7,000 a second, with a round trip of 100 ms and 1% loss, SIGTERM left 300 to 1,100 stored payments without an answer, and the stream without its last line.
- **Cause:** The node closed the connection 50 ms after its last write. The client was still sending, so the kernel reset it, and dropped what had yet to be acknowledged. The 2 s after any other end of a stream could be too short in the same way.
- **Fix:** A connection that submits is kept until all that was written is acknowledged, or nothing more has been for 2 s. A stop waits for that within its 5 s, and also for a client that is still taking its answers.
- **Attacked:** The first fix took only a socket that turned writable for a client that reads. At 200 kB/s that came too seldom, and the node left after 0.6 s. Now it goes by what is acknowledged there too.
- **Test:** The cases `stop_resets_a_stream_with_answers_under_way` and `stop_cuts_off_a_stream_that_is_still_being_read`.
- **Cost:** A stop takes up to 2 s longer beside a submitter that reads nothing.
