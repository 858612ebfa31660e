# T185: four failures on overloaded machines that are not traced

- **State.** Open. Each was seen once, and none has a test.
- **A stop left a submission unanswered.** In the trial `storm`, seed 2208, on `b69eb904`, a repeat waited 7 s, and a clean stop then closed its connection.
- **A common restart is slow.** Eighty nodes with 32 links starved their machine for 24 to 29 s, where they had taken 11.6. [A catch-up costs more](../../decisions/one-cover.md#results) than it did.
- **Traffic lingers after a heal.** Among [640 nodes](../../decisions/full-size.md), packets stayed at four times the earlier rate. Counters point to covers and questions.
- **A gateway with one core is slow, and not `busy`.** Offered 60,000 submissions a second, it [took 26,000](../../decisions/edge-measured.md), with an OK in 10 s at p99.
