"""All: each block of commands in the runbook is run as it is written, on a loaded network whose seed has gone.

So are the steps that it gives in words: going back, a key restored from its copy, and a change of `ttl` node by node. A folder is
also moved, and replaced by its backup. No OK may be lost, and the nodes must end linked, ready and agreeing.
Give the program of an earlier release as an argument, and the network begins with that. Otherwise it is upgraded to the same.
"""

import pathlib
import re
import shutil

from harness import *

RUNBOOK = pathlib.Path(__file__).parents[2] / "docs/runbook.md"
EARLIER = next((it for it in sys.argv[1:] if not it.startswith("--")), BINARY)
# Stand-ins for systemd, around one real node. An operator's shell goes on after a command has failed.
SHELL = """
export PATH=$PWD/usr/local/bin:$PATH TIDEWIRE_CONFIG=$PWD/etc/tidewire/tidewire.toml
is_running() { [ -e pid ] && grep --quiet --no-messages --invert-match ') Z ' "/proc/$(cat pid)/stat"; }
systemctl() {
    case $1 in
        start)
            is_running && return
            echo $(($(cat run) + 1)) > run
            tidewire node > /dev/null 2> "log.$(cat run)" &
            echo $! > pid
            until grep --quiet --no-messages started "log.$(cat run)"; do is_running || return 1; sleep 0.05; done ;;
        stop) is_running && kill "$(cat pid)"; while is_running; do sleep 0.05; done; rm -f pid ;;
        restart) systemctl stop && systemctl start ;;
        *) exit 9 ;;
    esac
}
journalctl() { cat log.*; }
"""
unused = set(blocks := re.findall(r"```sh\n(.*?)```", RUNBOOK.read_text(), re.DOTALL))


def check(condition, what):
    if not condition:
        say("broken:", what)
        sys.exit(1)


def block(words):
    (found,) = [it for it in blocks if words in it]
    unused.discard(found)
    return found


class Machine(Node):
    def __init__(self, name, seed):
        super().__init__(name)
        self.root = self.folder
        self.folder, self.settings = self.root / "var/lib/tidewire", self.root / "etc/tidewire/tidewire.toml"
        self.pool = self.folder / "pool"
        for folder in self.folder, self.settings.parent, self.root / "usr/local/bin":
            folder.mkdir(parents=True)
        shutil.copy(EARLIER, self.root / "usr/local/bin/tidewire")
        (self.root / "tidewire").symlink_to(pathlib.Path(BINARY).resolve())
        (self.root / "run").write_text("0")
        values = {"data-dir": self.folder, "api": self.api, "listen": self.address, "key-file": self.root / "key"}
        self.settings.write_text("".join(f'{key} = "{it}"\n' for key, it in values.items()) + f'seed = ["{seed.address}"]\n')
        atexit.register(self.shell, "is_running && kill -KILL $(cat pid); systemctl stop")

    def shell(self, script):
        script = re.sub(r"(?<=[ =\"-])(/var/lib|/etc|/usr/local)/", rf"{self.root}\1/", script)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.run(["bash", "-c", SHELL + script], cwd=self.root, timeout=120, **pipes)

    def do(self, script):
        outcome = self.shell(script)
        check(outcome.returncode == 0, f"{script}\nends with {outcome.returncode}: {outcome.stdout[-600:]}")
        return outcome.stdout


def load():
    for turn in itertools.count():
        if is_quiet.wait(0.05):
            return
        accepted.extend(machines[turn % 3].accepted([make() for _ in range(5)]))


def listing(machine):
    status, body = machine.ask("/v1/admissions?follow=false")
    return {json.loads(line).get("id") for line in body.splitlines() if line} - {None} if status == 200 else set()


def settle(after):
    owed = set(map(id_of, list(accepted)))
    is_well = lambda it: it.is_ready() and it.status()["peers"]["outbound"] == 2 and owed <= listing(it)
    is_settled = until(lambda: all(map(is_well, machines)), 60, 0.2)
    check(is_settled, f"after {after}: {[(it.status().get('not_ready'), len(owed - listing(it))) for it in machines]}")
    say(f"after {after}, all are linked and ready, and hold the {len(owed)} OKs")


seed = Node("seed", listens=True, program=EARLIER).start()
a, b, c = machines = [Machine(name, seed) for name in "abc"]
[it.do("systemctl start tidewire") for it in machines]
need(until(lambda: all(it.status()["peers"]["outbound"] == 3 for it in machines), 70, 0.2), "they did not find each other")
seed.stop()
accepted, is_quiet = [], threading.Event()
(loader := threading.Thread(target=load, daemon=True)).start()
settle("the seed has gone")

[it.do(block("./tidewire config")) for it in machines]
settle("the upgrade")
a.do(f"systemctl stop tidewire && tidewire import /var/lib/tidewire --api {b.api} && rm -r /var/lib/tidewire/*")
a.do("install /usr/local/bin/tidewire.old /usr/local/bin/tidewire && systemctl start tidewire")
settle("going back")
a.do(block("./tidewire config"))
a.do(block("export TIDEWIRE_CONFIG"))
check("Sound" in b.do(block("tidewire verify")), "a folder is not sound")
b.do(block("forget gaps").replace("10.0.0.1:7401,10.0.0.2:7401", f"{a.api},{b.api}"))
b.do(block("tidewire dead-letters"))
check(not (b.root / "returned").read_text(), "a payment that has spread is a dead letter")
settle("a look for damage, gaps and dead letters")

key, segment = c.status()["key"], max(c.segments(), key=lambda it: it.stat().st_size)
c.do(f"systemctl stop tidewire && mv {segment} . && : > key && tail -n 1 key.tidewire-copy > key && systemctl start tidewire")
c.do(block('import "$backup').replace("$backup/pool", segment.name))
check(c.status()["key"] == key, "the key is another")
settle("putting a file and a key back")

(a.pool / "witness").touch()
a.do(f"cat {b.folder}/admin-token > token; successor={b.api} successor_token=token\n" + block("$successor"))
check(not a.pool.exists(), "a retired node's pool is kept")
a.do("systemctl start tidewire")
settle("retiring a node, and using its machine again")

(b.pool / "witness").touch()
b.do(block("$aside"))
check(not list(b.folder.glob("pool*/witness")), "the old pool is kept")
settle("starting afresh")

b.do("backup=$PWD/backup\n" + block("cp --archive") + block('import "$backup'))
settle("restoring a backup")

c.do("systemctl stop tidewire && cp -a /var/lib/tidewire backup && systemctl start tidewire")
settle("a backup")
c.do("systemctl stop tidewire && mv /var/lib/tidewire replaced && mv backup /var/lib/tidewire && systemctl start tidewire")
a.settings.write_text(a.settings.read_text().replace("lib/tidewire", "lib/moved"))
a.do("systemctl stop tidewire && mv /var/lib/tidewire /var/lib/moved && systemctl start tidewire")
settle("restoring one folder and moving another")

for it in machines:
    it.do(f"systemctl stop tidewire && echo 'ttl = \"3h\"' >> {it.settings}\n{block('tidewire adopt')}systemctl start tidewire")
    time.sleep(1)
is_quiet.set()
loader.join()
settle("a change of `ttl`")
check(until(lambda: listing(a) == listing(b) == listing(c), 30, 0.2), "the nodes do not agree")
need(not unused, f"the runbook has commands that were not run: {unused}")
