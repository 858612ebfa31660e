# H97: an import was taken with a replaced admin token

- **State.** Fixed.
- **Found by.** Testing of the API.
- **How it showed.** The head was sent, the token replaced, and the body sent 2 s later. A stamp an hour old was accepted.
- **Cause.** The operator was recognised only at the head. The second check asked for the scope `submit`, which everybody has at a node without an API token.
- **Fix.** What the head showed is judged again by the tokens in force once the body has come, for `/v1/imports/lacking` too.
- **Test.** `an_import_is_not_taken_if_the_admin_token_is_replaced_or_handed_down_to_the_wallets`, and the case `import_is_taken_with_a_replaced_admin_token`.
- **Cost.** None.
