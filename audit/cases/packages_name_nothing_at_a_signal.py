"""N111: a signal that it does not handle ends a program, and its payments under way are neither sent nor named."""

import sys

from endings import are_all_stored_or_named

sys.exit(0 if are_all_stored_or_named({"python": ["SIGTERM"], "typescript": ["SIGINT", "SIGTERM"]}) else 1)
