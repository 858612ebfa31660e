# N129: TypeScript named only 64 KiB of payments through a pipe

- **State.** Fixed.
- **Found by.** Testing of the clients' fixes.
- **How it showed.** 435 of 5,000 were named at `process.exit`.
- **Cause.** Node queues what a full pipe does not take, and runs nothing after the exit.
- **Fix.** Standard error is made blocking first.
- **Test.** The case `typescript_names_few_payments_at_an_exit_through_a_pipe`.
- **Cost.** A pipe that nobody reads holds up that exit.
