# W338: `submit` left drafts of lines that it called not submitted

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** After SIGTERM up to 999 stayed, and a later run could spread them. N117's fix caused it.
- **Cause.** They were removed as other threads dropped them, and the process ended first.
- **Fix.** Before it says that, it removes them, and lets no more be written.
- **Test.** The case `interrupted_submit_leaves_drafts_of_what_it_calls_not_submitted`.
- **Cost.** None.
