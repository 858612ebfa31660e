# W2023: `dead-letters --remove` leaves what it has printed

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** Beside a node that was still filing, the next run handed 170 of 900 letters back again. Each invites a second payment.
- **Cause:** The node copies a small file into the next one. The command had read the earlier form, and took its absence for success.
- **Fix:** The command locks the folder while it prints and removes. A node that finds it locked begins a new file. That also keeps two commands apart.
- **Not chosen:** Never to copy. A trickle would then make a file for each letter.
- **Test:** The case `removed_dead_letters_are_handed_back_again`, and `what_a_command_holds_is_not_copied_into_a_newer_file`.
