# W260: an import calls living payments expired, and exits with 0

- **State.** Fixed.
- **How it showed.** A folder of 0.1.0 that was filled under `--ttl 6h` went into a node of 2 h. Its 500 living payments were counted as expired.
- **Cause.** Nothing in that pool records its `ttl`, nor in segments without their label. The command then assumes the default.
- **Test.** The case `import_calls_a_longer_life_expired`.
- **Fix.** Where the `ttl` is unknown and anything seems to have expired, the status is 1 unless the operator gives `--source-ttl`. A longer `ttl` that the pool records still counts.
