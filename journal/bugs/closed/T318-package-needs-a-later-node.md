# T318: the TypeScript package could not be packed on an early Node.js 20

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** On 20.8.1 the README's `npm ci` failed with `ERR_UNKNOWN_FILE_EXTENSION`. The package names 20.3.
- **Cause:** The compiler's `bin/tsc` is a module without an extension.
- **Fix:** `prepare` runs the file that it imports. That works on 20.8.1. No build of 20.3 was at hand.
- **Test:** The case `typescript_package_cannot_be_packed_on_an_early_node_20`, which needs that release in `EARLY_NODE`. CI does not run it.
- **Cost:** None.
