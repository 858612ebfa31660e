# W37: a page for a key said that there was no more, and left out an accepted payment

- **State:** fixed.
- **How it showed:** A payment was accepted, and its payee then asked the same node for a page with `key=` and `wait=1ms`. That was empty, with `more` and `partial` both false. The next page had it.
- **Cause:** A feed that waits for a key leaves the reading to the watcher, and took wherever that had got to for the end of the log. It looks every 10 ms, and lags further when the API's thread is short of time.
- **Fix:** The feed is at the end only if the watcher has read all that was there when it began to wait. If the time is up before that, it searches the rest itself.
- **Test:** `a_page_for_a_key_does_not_say_that_there_is_no_more_before_all_has_been_looked_at`.
- **Cost:** One step of a search, for a wait that is shorter than the watcher's lag.
- **Attacked:** Twelve payees read pages with waits of 0 to 25 ms and limits from 1, and a stream each, from a real node that took thousands of other payments a second. In 6,983 rounds nothing was skipped, repeated or late for `more: false`.
