"""W1461. A stopped sponsor's book is removed, and a backup is restored to its path, as `tar` does. The sponsor must not start on that.

File systems such as ext4 give the new file the inode that has just been freed. With --control the backup is renamed over the book.
"""

import os
import shutil
import sys

from harness import CONTROL, ROOT, Node, need, say, until
from sponsoring import OWNER, Sponsor

node, bank = Node("node", "--owner", OWNER).start(), Sponsor("bank")
backup, inode = shutil.copy(bank.book, ROOT / "backup"), bank.book.stat().st_ino
bank.start(node.api).one_payment()
bank.kill()
if CONTROL:
    os.rename(backup, bank.book)
else:
    bank.book.unlink()
    # Other inodes may have been freed meanwhile, and be given out first.
    for number in range(1000):
        shutil.copy(backup, bank.book)
        if bank.book.stat().st_ino == inode:
            break
        bank.book.rename(ROOT / f"filler-{number}")
    need(bank.book.exists(), "this file system does not use an inode again")
process = bank.launch(node.api)
until(lambda: process.poll() is not None or bank.ask("/healthz")[0] == 200)
say("it serves" if process.poll() is None else "it does not start:", bank.log.read_text().splitlines()[-1])
sys.exit(process.poll() is None)
