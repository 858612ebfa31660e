# H80: 0.1.0 refuses a cursor that has passed over the descendants of a lost parent

- **State:** closed. A network no longer has nodes of 0.1.0, and that release refuses a folder that this one has opened. So no cursor can reach it, and the test below is gone.
- **Found by:** reading the documents against the promises.
- **How it shows:** A follower has read past damage whose repair had to wait. If it then goes back or moves to 0.1.0, it gets `invalid`, and has to start anew.
  So does one with a `from=MS` that has yet to come. And 0.1.0 refuses a cursor that has places at several nodes, unless that is cut at its second `~`, as our own followers do.
- **Cause:** Such a cursor also says what it has passed over, which that release cannot parse.
- **Fix:** None was tried. To cut that part off would skip those payments. A form that 0.1.0 takes for another pool's would start from the beginning there, and is the next step. Followers cannot do that by themselves, since a mistyped cursor gets the same answer.
- **Test:** `a_cursor_that_has_passed_over_descendants_should_be_one_that_the_first_release_takes` is expected to fail.
- **Cost:** None.
