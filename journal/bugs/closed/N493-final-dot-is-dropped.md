# N493: a name's final dot was dropped

- **State:** fixed.
- **Found by:** stress testing.
- **How it showed:** In a Kubernetes pod with a wildcard in a search domain, `--seed seed.relay.test.:7400` led to the wrong address, and the node stayed alone.
- **Cause:** Addresses are spelled one way, and the dot was taken for spelling.
- **Fix:** The dot is kept, for seeds, pins, the address book and on the wire. A link-local IPv6 address likewise keeps its interface.
- **Test:** The case `final_dot_of_a_seed_is_dropped`.
