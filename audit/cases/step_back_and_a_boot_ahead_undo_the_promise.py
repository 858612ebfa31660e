"""L68: A step back of more than clocks may differ, and then a boot far ahead, drop the time by which a node has accepted.

It is the case `tiny_step_back_undoes_the_promise`, with a step of 3 s.
"""

import os
import runpy
from pathlib import Path

os.environ["STEP_MS"] = "3000"
runpy.run_path(str(Path(__file__).with_name("tiny_step_back_undoes_the_promise.py")), run_name="__main__")
