# T247: a package's follower of one shard fell ever further behind

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** At 7,000 a second and 200 ms away, shard 0 of 8 was 39.5 s behind after 70 s.
- **Cause.** T217's fix used listings only after a page of 500 admissions, and a filter leaves fewer.
- **Fix.** Two pages in a row that do not reach the end also show a backlog.
- **Test.** The case `sharded_python_follower_falls_ever_further_behind`, and `so_does_that_of_one_shard` in `clients/tests/reading.py`.
- **Cost.** None.
