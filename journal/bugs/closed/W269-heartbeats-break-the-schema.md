# W269: heartbeats did not fit `/openapi.json`

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** The schema of a line required `id` and `admitted_at_ms`, and lacked `behind`, `partial` and `overdue`.
- **Cause.** A stream was described by its admissions alone.
- **Fix.** A line is `anyOf` an admission and a heartbeat. With `oneOf`, a heartbeat would have had to forbid other members, and the API may gain some.
- **Test.** The case `heartbeats_break_the_openapi_schema`.
- **Cost.** None.
