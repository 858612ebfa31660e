"""W168: a follower whose node had a peer on its side of a cut, and that resumes elsewhere, is not told what has expired unread.

It is moved_follower_is_not_told_what_expired.py with --apart. Run it from the repository's root.
"""

import pathlib
import runpy
import sys

sys.argv.append("--apart")
runpy.run_path(pathlib.Path(__file__).with_name("moved_follower_is_not_told_what_expired.py"))
