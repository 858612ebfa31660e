# T15: the bridge waited 90 s for a frozen node that had one payment in hand

- **State:** fixed.
- **How it showed:** `audit/cases/bridge_hangs_on_a_frozen_node.py` failed on a busy machine. The node had been frozen after
  it had admitted a payment and before it had answered, and nothing crossed to the other node in 90 s.
- **Cause:** Every batch was given the time that the largest needs on a thin line.
- **Fix:** A batch has the 30 s of any request, and its share of another minute by its size.
- **Test:** `audit/cases/bridge_waits_long_for_a_small_batch.py` stages that moment. Before, the payment had not crossed after
  60 s. Now it crosses in 31 s.
- **Cost:** On a line too thin to carry a batch in that time, the bridge starts over sooner. The rate that is enough for every
  batch is the same, 600 kbit/s.
