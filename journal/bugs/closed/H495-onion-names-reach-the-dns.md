# H495: .onion names were sent to the DNS

- **State:** fixed.
- **Found by:** stress testing.
- **How it showed:** One listener advertised such a name, and nodes without a proxy kept looking it up.
- **Cause:** Every name went to the resolver.
- **Fix:** Names under `.onion`, `.i2p`, `.alt`, `.invalid` and `.localhost` never do. A node without a proxy takes none of the first three from a listener.
- **Test:** The case `onion_names_are_sent_to_the_dns`.
