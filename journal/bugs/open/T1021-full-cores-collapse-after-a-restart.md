# T1021: on cores that are already full, a restart of a tenth can collapse a network that 0.2.1 carries

- **Kind:** Late payments
- **Summary:** With 32 links and no processor time to spare, a restart, a pause or a surge can still collapse a network. After a restart of a tenth that happened in two runs of three, and in none with 0.2.1.
- **State.** Open, and not traced. It is [T180's collapse](T180-starved-machines-stop-answers.md#the-collapse-at-32-links), which [the mark](../../decisions/the-mark.md) had seemed to end.
- **How it shows.** Five networks ran side by side on 30 of a quiet machine's 32 hardware threads. So each thread had a busy sibling, and carried less than in earlier runs. The builds have thin LTO, and took turns. The seeds are 7401 to 7403.

      taskset -c 0-5 tidewire-lab testnet scenarios/peak.toml --nodes 100 --rate 2000 --duration 30s --set 'drain="15s"' --seed N
          --set 'fault=[{kind="kill",at="10s",lasting="3s",share=0.1}]'

  | p99, s; `busy`, % | Threads | 0.2.1 | `86e6b931` |
  |---|---|---|---|
  | A tenth restart | 6 | 3.6; 0. 4.8; 0.2. 2.1; 0 | **Never; 50. Never; 8.** 1.3; 0 |
  | Half pause for 3 s | 6 | Never; 14. Never; 10. 15.7; 11 | **Never; 61.** 2.6; 0. **Never; 13** |
  | The same | 4 | Never; 96. Never; 95. Never; 52 | **Never; 65. Never; 51. Never; 68** |
  | [A tenfold surge](../../decisions/beyond-the-ceiling.md#the-tenfold-surge) | 6 | 38; 10. 31; 9. 36; 5 | **Never; 18. Never; 10. Never; 11** |

  Neither build served all clients again after the surge. No OK was lost, and no answer was wrong. Only the two runs of `86e6b931` without `busy` kept `ready`; none of 0.2.1's pauses and restarts did.
  Where `86e6b931` collapsed, overhead was 30 to 500 B, and where 0.2.1 did, 27 to 110.
- **Cause.** Not known. A node takes 11 to 16% more processor time in calm than 0.2.1, which may be all that these cores had to spare.
