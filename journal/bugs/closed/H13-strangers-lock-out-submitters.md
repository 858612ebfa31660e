# H13: strangers with no token locked submitters out

- **State:** fixed.
- **How it showed:** 1,800 connections that pipelined `GET /healthz` kept a new one from being served. So did 1,100 idle ones
  under a limit of 1,024 files, and the pool could then open no segment.
- **Cause:** a connection got many requests into each turn of the API's thread, and newcomers come in only between turns. The
  2,048 seats were not cut to fit the limit on files.
- **Fix:** each further request on a connection waits for the next turn, and strangers share one place in it. So does
  swallowing what a refused client goes on sending, by which 1,800 strangers could do the same. Seats and reservations scale
  with the limit on files. Strangers lose their seats first, in the order that they came, so that asking often does not keep
  them one.
- **Test:** `strangers_that_pipeline_do_not_keep_a_client_waiting`, `nor_do_those_that_go_on_sending_after_a_refusal`,
  `connections_leave_files_for_links_and_the_pool`,
  `strangers_oust_each_other_and_not_a_quiet_client_or_the_latest_newcomer`.
- **Cost:** 384 connections under a limit of 1,024 files. A request on a kept connection takes one more turn.
- **Attacked:** 1,800 strangers with slow heads, `/readyz`, `/openapi.json`, preflights, endless chunks and new connections kept
  a submitter under 0.5 s. With blank lines it was up to 1.8 s, since hyper parses them all again at each. A stranger is now
  closed after eight such reads, and it is 0.6 s: `strangers_cannot_have_blank_lines_parsed_over_and_over`. The test of who is
  ousted passed without that part of the fix, and now fails without it.
