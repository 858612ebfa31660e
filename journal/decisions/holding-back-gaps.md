# The switch to gaps was held back

**Status:** superseded. It is back, with [sparse samples](sparse-samples.md) in place of a budget. [The switch](evidence.md) was whole in `0fe6d349`, and `f53bd733` took it out.

- **The problem.** The switch (`6649dac2`) ended lasting refusals in ordinary life. It had been judged by stories, two searches and real nodes, but not by the simulations. Ten of those failed or timed out, and in three an overloaded network never recovered. Six were then run on its parent, and passed, as did the crowded one.
- **The choice.** Keep it out of the product until it passes. With it go `gaps=true`, `forget` on a running node, the table of `status`, and forgetting a thief's gaps, which all rest on it.
- **The numbers.** Its best state, `9730092b`, passes seven of the ten again. It still fails a simulation and four stories, and **gives one wrong 404 in 4,000 worlds that debts get right.**

## The options

| Option | Verdict |
|---|---|
| Send all IDs on each link that differs, as it landed | Control took 197 B a payment in an overload, which then never ended. A starved heal took 36 s for a limit of 24 |
| At most 8 samples in a later echo | It cured none of five simulations. The bytes were mostly lists and first samples: 9.5 million IDs of 9.6 in that overload |
| That, and a budget of 100 IDs a second with 8,192 saved | It cured three of six. What is not sent is marked, and a mark leaves a lasting gap: 24.8% of digests were refused beside restarts, for a limit of 10 |
| No list of over 32 IDs at all | It cured four of six, and bounds what any budget can gain |
| 16,384 saved, and marks while the network is late (`9730092b`) | The figures above. The budget was chosen on the failing tests |
| List the failures as expected | They are promises that 0.2.1 keeps, and one is a wrong answer |
| **Hold it back** | Chosen. It is not one marginal test: the design trades bytes against refusals, and no setting that was tried keeps both limits |

## Wrong guesses

- **That the shadow had shown the cost.** It ran only in the oracle, which judges answers. Its plan left bytes and processor time to the last step, and they should have come first.
- **That repeated samples were the bytes.** That was by reading. A count by kind of message showed otherwise within minutes.
- **That all failures were the switch's.** Seed 7 of the fixed set failed without it: [T770](../bugs/closed/T770-small-origin-is-busy-by-chance.md).

## To bring it back

1. Revert the commit after `0fe6d349`, and keep this page. [Its failing tests](evidence.md#where-the-switch-stood) are listed.
2. Make what a link needs smaller: [two ideas](evidence.md#where-the-switch-stood) are untried. Take out `241ead59` and `1758eccc` first, which may be behind the wrong 404.
3. Mend T315's story, which the switch had made an expected failure again.

`e8df32f6` also has a fix that needs no gaps, and has not been taken over: a carrier with over 16 peers shuffles each round anew, so two turns of one peer can be 47 s apart.
