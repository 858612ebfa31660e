# T51: a lone listener sent its diallers elsewhere

- **State.** Fixed.
- **Found by** testing of delivery.
- **How it showed.** After a cut, 32 nodes that only dial took 45 s to get 2.8 MB each from their only peer, whose uplink was idle.
- **Cause.** A sole holder sends each slice to one peer first, unless its outbound peers are heard promptly. This one had none.
- **Fix.** A node with no outbound peer goes by whether the answers of any of its peers wait. A first fix went by the links' own queues, and caused [T61](T61-lone-listener-sends-all-a-copy.md).
- **Test.** `large_backlogs::a_lone_listener_with_an_idle_uplink_sends_none_of_its_diallers_elsewhere`; `audit/cases/lone_listener_sends_its_diallers_elsewhere.py`.
- **Cost.** On a thin line, such a listener sends the first slices more than once, until its peers' answers wait.
