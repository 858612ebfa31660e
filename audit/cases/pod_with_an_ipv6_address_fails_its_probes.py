"""H515: with the API's address of the manifests, a pod that has only IPv6 fails its probes.

Both families must answer, and the container's own `tidewire status` too where IPv6 is off. It needs `unshare -Urnm` and `ip`.
"""

import os
import pathlib
import re
import subprocess
import sys

from harness import BINARY, Node, isolate, run, say, until

isolate()
run("ip address add 10.0.0.7/32 dev lo")
verdicts = []
for manifest in ("deploy/kubernetes.yaml", "deploy/compose/compose.yaml"):
    pathlib.Path("/proc/sys/net/ipv6/conf/lo/disable_ipv6").write_text("0")
    run("ip address add fd00::7/128 dev lo nodad")
    node = Node("node")
    node.api = api = re.findall(r'TIDEWIRE_API: "?([^"\n]+)', pathlib.Path(manifest).read_text())[0]
    node.launch()
    for node.api in ("10.0.0.7:7401", "[fd00::7]:7401"):
        verdicts.append(until(node.is_ready, 20))
    pathlib.Path("/proc/sys/net/ipv6/conf/lo/disable_ipv6").write_text("1")
    verdicts.append(subprocess.run([BINARY, "status"], env=os.environ | {"TIDEWIRE_API": api}, check=False).returncode == 0)
    node.kill()
say(verdicts)
sys.exit(not all(verdicts))
