# H2070: a node at its limit of threads aborted on a repeat, just after a surge

- **State:** fixed. No release has had it.
- **Found by:** a test of the clients and the API.
- **How it showed:** Under `ulimit -u`, a batch with a repeat ended the node with status 1, while its connection was still on a helper.
- **Cause:** A helper has its parent's readers do its blocking work (H513), and knew that parent by a thread-local. Since [the store's writer carries a task on](../../decisions/api-cost.md), the task may be polled on a thread that lacks it. The repeat was then read on the helper's own runtime, which has no reader and could start none, and Tokio panics at that.
- **Fix:** A movable task remembers the runtime for its blocking work, and whoever carries it on uses that. It is the only place where one thread polls another's task.
- **Test:** `a_helpers_task_needs_no_new_reader_while_it_is_carried_on`, and the case `repeat_on_a_helper_aborts_a_node_without_a_spare_thread`.
- **Cost:** Two atomic operations for each answer that the writer sends. It was not measured.
