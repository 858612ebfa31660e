# T303: a typed token lost to the settings' admin token

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** With `TIDEWIRE_CONFIG` exported, `peers --api OTHER --api-token-file FILE` sent the local admin token to the other node, got 401, and advised that very flag. `trace` and `import` chose likewise.
- **Cause:** Those commands prefer an admin token, wherever its setting comes from.
- **Fix:** A command that is given either token as a flag takes none from the file or the environment. The first fix did that one way only, and `status` still sent the local API token (the case `status_sends_the_settings_token_despite_a_typed_admin_token`). That is one rule in `settings.rs`.
- **Test:** The case `token_flag_loses_to_the_settings_file`.
- **Cost:** A script that typed the API token, and relied on the admin token of the settings, has to drop that flag.
- **Not changed:** With `TIDEWIRE_API_TOKEN_FILE`, the file's admin token still applies. A container may well give one node's two tokens that way.
