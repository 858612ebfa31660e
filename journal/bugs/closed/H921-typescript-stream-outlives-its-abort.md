# H921: the TypeScript client hung on a stream to a silent node

- **State:** fixed, and no release had it.
- **How it showed:** A gateway's program ended two minutes after its last result, when the node closed the idle stream. With that node paused, no payment got a result in 60 s, though a spare was up.
- **Cause:** The stream was ended only by its `AbortSignal`. Node.js 20 stops heeding that after a garbage collection, once the answer has begun. It seems to hold the signal through the request alone, which it lets go with `redirect: "error"`. Short tests never collected at that moment.
- **Fix:** It also cancels the answer's reader.
- **Test:** The cases `typescript_stream_outlives_its_abort` and `streams_through_faults`.
