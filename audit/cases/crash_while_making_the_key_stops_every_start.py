"""H57: a crash during a node's first start can leave an empty key file, and then no start succeeds.

The node is killed with SIGKILL when it has made its `--key-file` and not yet written it. A loss of power before the file's sync may leave
the same. A preloaded library only chooses the moment. In the control it is killed just before it makes the file.

Needs `cc`.
"""

import subprocess
import sys

from harness import CONTROL, ROOT, Node, need, say, until

SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    int is_key = strstr(path, "node.key") && flags & O_CREAT;
    int file = is_key && IS_EARLY ? 0 : syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
    if (is_key) kill(getpid(), SIGKILL);
    return file;
}
"""
subprocess.run(["cc", "-shared", "-fPIC", f"-DIS_EARLY={int(CONTROL)}", "-xc", "-", "-o", ROOT / "kill.so"], input=SOURCE, text=True, check=True)
node = Node("node", "--key-file", ROOT / "node.key")
node.launch(env={**node.environment, "LD_PRELOAD": str(ROOT / "kill.so")})
need(node.process.wait(10) == -9, "it was not killed")
node.launch()
starts = until(lambda: node.ask("/healthz")[0] == 200, 5)
say("it starts again" if starts else f"it does not start: {node.log.read_text().strip()}")
sys.exit(0 if starts else 1)
