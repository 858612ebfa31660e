# W260: an import calls living payments expired, and exits with 0

- **State.** Open.
- **How it showed.** A folder of 0.1.0 that was filled under `--ttl 6h` went into a node of 2 h. Its 500 living payments were counted as expired.
- **Cause.** Nothing in that pool records its `ttl`, nor in segments without their label. The command then assumes the default.
- **Test.** The case `import_calls_a_longer_life_expired` is expected to fail.
- **Left to try.** Where the `ttl` is unknown and anything has expired, exit with 1 unless the operator has given it.
