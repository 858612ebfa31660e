# W1359: a head that could not be parsed got a bare status

- **State:** fixed.
- **Found by:** a check of what the node assumes of its libraries.
- **How it showed:** A head of over 16 KiB got 431, and a malformed one 400, with no problem document and no `Cache-Control`. The manual promises both for every failure.
- **Cause:** Hyper answers those itself, and has no hook for it.
- **Fix:** The connection knows that answer on its way to the socket, as a head that lacks `Cache-Control`, and sends a document with the code `invalid` in its place.
- **Test:** `a_head_that_cannot_be_parsed_gets_a_problem_document_even_behind_another_request`.
