# T184: the few holders of a backlog turn their clients away for long

- **State.** Open. It came after `0fd45181`, probably with [the new uplink](../../decisions/one-queue.md). It has not been bisected.
- **How it showed.** `tidewire-lab sim scenarios/few-holders.toml --outbound 32`, on seeds 2 and 4:

  | | `busy` answers | Never accepted | Heal |
  |---|---|---|---|
  | `85141c79` | 2,505 and 0 | None | 18.4 and 18.1 s |
  | `b69eb904` | 27,951 and 22,818 | 3.0 and 1.7% | 23.0 and 22.6 s |

- **Tried.** [Short answers](../closed/T183-requests-wait-behind-history.md) made seed 1 fail too, with 1.05%, and `sole-holder-restarted.toml` with 3.2%. They now apply only while at most six peers share the line. Undoing the uplink's last two changes did nothing for seed 1.
- **Test.** `and_their_clients_should_not_have_to_give_up_meanwhile` is expected to fail.
