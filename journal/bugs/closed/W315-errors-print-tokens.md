# W315: Errors printed tokens

- **State:** fixed.
- **Found by:** reading of the clients.
- **How it showed:** A token that ended in a newline was printed whole in Python's error. A token file with a byte order mark was refused. Rust printed an address with its password.
- **Cause:** The HTTP library's complaint about a header was passed on.
- **Fix:** All clients take a token as a file has it, and refuse any other that is not one line without printing it. An address with a password is refused without it.
- **Test:** `a_token_is_taken_as_a_file_has_it_and_is_never_printed` in `clients/tests/reading.py`; `an_address_is_a_host_and_port_or_a_url`.
- **Cost:** The packages' `Node` raises for such a token when it is made.
