"""N111: a program ends by `process.exit` or an exception, and its payments under way are neither sent nor named."""

import sys

from endings import are_all_stored_or_named

sys.exit(0 if are_all_stored_or_named({"python": ["SIGINT"], "typescript": ["exit", "throw"]}) else 1)
