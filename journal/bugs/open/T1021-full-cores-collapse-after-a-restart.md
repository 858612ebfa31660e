# T1021: on cores that are already full, a restart of a tenth can collapse a network that 0.2.1 carries

- **Kind:** Late payments
- **Summary:** With 32 links and no processor time to spare, what is accepted in a tenfold surge can take up to 19 s at p99. If the processors then slow down too, the network can still collapse.
- **State.** Open, and much rarer since [the inrush](../../decisions/inrush.md) and [the cheaper saves and ticks](../../decisions/common-restart.md). What follows is from before those.
- **Test.** The case `crowded_network_is_late_after_a_surge` is expected to fail on some machines and seeds.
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
- **It did not come again** in a second sitting, on another machine of that kind. Five networks of six threads each had only the restart, at 3 s of 18, after a warm-up of 7 s. Those are seeds 7411 to 7425.

  | 15 runs each | `483dbc6d` | `86e6b931` |
  |---|---|---|
  | Collapsed, or any `busy` | None | None |
  | p99, s | 0.96 to 2.5 | 0.98 to 2.7 |
  | Heal, s: the median, and the range | 5.4; 4.2 to 6.4 | 3.6; 2.7 to 5.1 |
  | Overhead, B | 9.4 to 15.0 | 9.7 to 11.7 |

  So it takes a slower machine, or neighbours that are collapsing themselves. Those runs do not say which change since 0.2.1 has brought it. They do show what [fetching the backlog first](../../decisions/backlog-first.md) and the changes beside it gain in a heal.
- **Since,** a restarted node [opens its links by degrees, and ticks have a share](../../decisions/slow-start.md#the-collapse-after-a-surge-or-a-pause). That page traces the collapse after a pause. A tenth's restart got by on four cores in two runs of three, and a pause of half in none.
