# H1760: a gateway aborted at a stop, on a timer of a helper that had ended

- **State:** fixed.
- **Found by:** a test of the API, after plain submissions had been taken from hyper.
- **How it showed:** A node with three or more helpers, and connections over two minutes old whose clients were not reading, panicked on SIGTERM where it should exit with 0.
- **Cause:** A connection that moves keeps its timers in the runtimes where it set them. The helpers were ended one by one, and Tokio panics if a timer is polled after its runtime has ended.
  Short timers had that hazard before. The new one for idleness lasts as long as the connection. The writer could also have polled one, while it carried a task on.
- **Fix:** A stop first shuts the writer out, then ends all the helpers' threads, and only then drops their runtimes.
- **Test:** `at_a_stop_no_helper_polls_a_timer_of_one_that_has_ended` and `no_sender_does_once_the_node_stops`. The case `stop_aborts_on_a_timer_of_a_stopped_helper` needs more cores than the fix had, and was not run with it.
