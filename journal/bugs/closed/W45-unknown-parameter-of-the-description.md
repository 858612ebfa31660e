# W45: `/openapi.json` ignored an unknown parameter

- **State:** fixed.
- **How it showed:** `GET /openapi.json?format=yaml` gave 200, though no parameter may be ignored.
- **Cause:** The names that a path takes come from the description, which does not list itself.
- **Fix:** That path takes none.
- **Test:** A row of `malformed_requests_are_told_what_is_wrong`, which was seen to fail without the fix.
- **Cost:** None.
- **Attacked:** On a real node, with 554 requests: every path and method, with unknown, misspelt, encoded, repeated and malformed parameters. Each got 400.
