# T181: a node refuses a payment that it has listed

- **State.** Open, and not traced. It has no test.
- **How it showed.** At `788cc7cf`, in the trial `storm` of [the record of clients' answers](../../testing.md#checks) on seed 731904. About a second after two short cuts, a node answered `not_ready` for a payment that it had listed 28 s before. There were 68 such answers.
- **In the same trial,** a request with `wait=` got 503 after 0.08 s, before its time was up.
