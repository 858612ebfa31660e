"""T256: `overload.toml`, simulated, with the promised 10 s in place of 30. The load surges to five times what the lines carry."""

import sys

from simulating import delivers_as_promised

sys.exit(0 if delivers_as_promised("overload.toml") else 1)
