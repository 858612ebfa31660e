# W1268: a misspelt variable made a ready network of one

- **State:** fixed.
- **Found by:** a test of the clients.
- **How it showed:** With its seed in `TIDEWIRE_SEEDS`, a node was ready alone, accepted payments that reached nobody, and denied all others.
- **Cause:** The file's keys were checked, and the environment's names were not.
- **Fix:** A variable within one or two letters of a setting that is not given stops any command.
- **Test:** The case `misspelt_seed_variable_makes_a_ready_network_of_one`, and a test in `crates/tidewire/tests/settings.rs`.
- **Not built:** To refuse every unknown `TIDEWIRE_` variable. Kubernetes makes such variables for a Service of that name, and scripts have their own. So a name that is far from any setting is still ignored.
