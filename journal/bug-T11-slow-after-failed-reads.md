# T11: after five seconds of failed reads, a node is unsure for over three more

- **State.** Open.
- **How it showed.** The audit's `disks` asks for a digest 3 s after reads work again, and got `not_ready`. In five more such outages the digest took 3.8, 3.5, 0.6, 3.2 and 3.6 s, on busy processors. No answer was wrong.
- **Cause.** Not confirmed. In the four whose reasons were seen to the end, `/readyz` stopped naming a backlog within 1.6 s, and then said that the node was comparing its pool.
- **Fix.** None yet.
- **Test.** `audit/run --trial disks`, at "a node works once it can read again". It needs real processes, and does not fail on every run.
- **Cost.** None.
