# T189: closed waits locked a customer out

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** With `open-reads = 8` and no connection open, every read got 429, for what would have been five minutes.
- **Cause.** A client that has closed its side may still want its answer, so its wait ran on, and counted.
- **Fix.** Such a read ends with `busy` as soon as another would get 429 for its sake (`api/abandoned.rs`). An event stream that is ended before its answer begins, also by a stop, now gets `retry` and not a 503.
- **Test.** `a_wait_whose_client_has_closed_gives_way_to_a_new_read_and_only_then`, and the case `closed_waits_lock_a_customer_out`. The event stream's 503 was only read, and has no test.
- **Cost.** None.
- **Considered.** No longer counting a read once its side is closed. Any customer could then have evaded `open-reads`.
