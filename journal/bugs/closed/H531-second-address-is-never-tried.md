# H531: clients never try the second address of a name

- **State:** fixed.
- **Found by:** a case on real processes of 0.2.1, in which the first address's machine was off.
- **Cause:** The addresses were tried in turn, and the request's timeout ended before the first's. Each retry began with the same one.
- **Fix:** In Rust and Python the addresses race, 250 ms apart, as they do in Node's `fetch` and on the bridge's legacy link. After a failed request, the next connection begins with the next address.
- **What is left:** An address that accepts and never answers still stops TypeScript, the legacy link, and commands that make one request, such as `status`. Name each node by itself.
- **Test:** The case `clients_never_try_the_second_address_of_a_name`.
