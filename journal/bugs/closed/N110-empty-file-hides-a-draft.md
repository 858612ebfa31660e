# N110: a kill left an empty file that hid a whole draft

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** In 4 of 20 kills, the next run could not send an accepted ancestor. The fix of N107 caused it.
- **Cause.** The file was written in place, and a draft is taken only if there is no such file.
- **Fix.** Python and `submit` keep a transaction by renaming its draft.
- **Test.** The case `killed_python_wallet_leaves_an_empty_file_over_its_draft`.
- **Cost.** None. It saves one write for each payment.
