# T15: the bridge waited 90 s for a frozen node that had one payment in hand

- **State:** fixed.
- **How it showed:** `audit/cases/bridge_hangs_on_a_frozen_node.py` failed on a busy machine. The node had been frozen after
  it had admitted a payment and before it had answered, and nothing crossed to the other node in 90 s.
- **Cause:** Every batch was given the time that the largest needs on a thin line.
- **Fix:** A batch has the 30 s of any request, and a millisecond for each byte, up to the minute that a node allows.
- **Test:** `audit/cases/bridge_waits_long_for_a_small_batch.py` stages that moment. Before, the payment had not crossed after
  60 s. Now it crosses in 31 s.
- **Cost:** On a line of under 8 kbit/s the bridge may start over sooner. With a batch of 60 kB or more it still waits 90 s.
- **Attacked:** The first fix gave a batch its share of a minute by the largest one's size. At 172 kbit/s a batch of 1 MB takes 50 s and was
  given 44, so the bridge started over after each, and read the whole pool again. The case `bridge_gives_up_on_a_thin_line` shows that.
- **Attacked again:** The time allowed is right, but a batch that needs more than the node's minute never got through: [N23](N23-bridge-full-batch.md).
