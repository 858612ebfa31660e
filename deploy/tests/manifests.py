"""Runs a node with the settings of the Compose file and of the Kubernetes manifest, and does to it what they would.

It needs no container engine. Only paths and addresses are changed, to ones on this machine. `packaging` runs it.
"""

import contextlib
import re
import signal
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

import yaml
from check import DEPLOY, Network, eventually, run, stop

IMAGE_ENVIRONMENT = dict(re.findall(r"(TIDEWIRE_\w+)=(\S+)", (DEPLOY / "Dockerfile").read_text()))
COMPOSE = yaml.safe_load((DEPLOY / "compose/compose.yaml").read_text())
KUBERNETES = {it["kind"]: it for it in yaml.safe_load_all((DEPLOY / "kubernetes.yaml").read_text())}
POD = KUBERNETES["StatefulSet"]["spec"]["template"]["spec"]
CONTAINER = POD["containers"][0]


def start(network, name, environment):
    """Starts a node as the image would, and returns it with its whole environment."""
    environment = IMAGE_ENVIRONMENT | {key: value for key, value in environment.items() if value}
    keys = re.findall(r"^(?:# ?)?([a-z-]+) = ", run(network.binary, "config"), re.MULTILINE)
    assert environment.keys() <= {"TIDEWIRE_" + key.upper().replace("-", "_") for key in keys}, environment
    local = {"DATA_DIR": network.folder / name, "API": network.api[name], "API_TOKEN_FILE": network.token_file}
    local["ADMIN_TOKEN_FILE"] = network.folder / "admin-token"
    local["ADMIN_TOKEN_FILE"].write_text("an-admin-token-for-this-test")
    local = {f"TIDEWIRE_{key}": value for key, value in (local | {"SEED": network.listen["first"]}).items()}
    environment = {key: str(local.get(key, value)) for key, value in environment.items()}
    process = subprocess.Popen([network.binary, "node"], env=environment, start_new_session=True)
    network.cleanup.callback(stop, process, signal.SIGKILL)
    return process, environment


def passes(address, probe):
    """As the kubelet asks: with no token."""
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://{address}{CONTAINER[probe]['httpGet']['path']}", timeout=30).status == 200
    except urllib.error.HTTPError:
        return False


def check_names(network):
    """Images are of this version, and whatever a setting names is mounted there."""
    version = run(network.binary, "--version").split()[1]
    assert COMPOSE["services"]["tidewire"]["image"] == CONTAINER["image"] == f"tidewire:{version}"
    assert f"\n## {version}\n" in (DEPLOY.parent / "CHANGELOG.md").read_text()
    mounts = [mount.split(":") for service in COMPOSE["services"].values() for mount in service["volumes"]]
    for source, *_ in mounts:
        assert source in COMPOSE["volumes"] or (DEPLOY / "compose" / source).is_file(), source
    assert ["pool", IMAGE_ENVIRONMENT["TIDEWIRE_DATA_DIR"]] in mounts
    paths = {mount["name"]: mount["mountPath"] for mount in CONTAINER["volumeMounts"]}
    assert paths["pool"] == IMAGE_ENVIRONMENT["TIDEWIRE_DATA_DIR"]
    assert paths["token"] + "/token" == KUBERNETES["ConfigMap"]["data"]["TIDEWIRE_API_TOKEN_FILE"]
    job = yaml.safe_load((DEPLOY / "kubernetes-retire.yaml").read_text())["spec"]["template"]["spec"]["containers"][0]
    assert job["image"] == CONTAINER["image"] and job["args"][:2] == ["import", paths["pool"]]
    assert "--admin-token-file=" + KUBERNETES["ConfigMap"]["data"]["TIDEWIRE_ADMIN_TOKEN_FILE"] in job["args"]


def check_exposure(network: Network) -> None:
    """The API leaves loopback just where it has both tokens."""
    assert "TIDEWIRE_API" not in IMAGE_ENVIRONMENT
    for environment in (COMPOSE["services"]["tidewire"]["environment"], KUBERNETES["ConfigMap"]["data"]):
        assert environment["TIDEWIRE_API"] == f"[::]:{CONTAINER['ports'][0]['containerPort']}"
        assert environment["TIDEWIRE_API_TOKEN_FILE"] != environment["TIDEWIRE_ADMIN_TOKEN_FILE"]


def check_compose(network):
    service = COMPOSE["services"]["tidewire"]
    settings = dict(service["environment"])
    # A missing variable must reach the node as an empty one, which it refuses. This node is to be a network of one.
    assert settings.pop("TIDEWIRE_SEED") == "${TIDEWIRE_SEED-}"
    _, environment = start(network, "second", settings)
    command = [network.binary, *service["healthcheck"]["test"][2:]]
    eventually(lambda: subprocess.run(command, env=environment, capture_output=True).returncode and "it is not healthy")


def check_kubernetes(network):
    """A pod with no peer is kept from clients, but not restarted. The slowest stop ends well before the pod is killed."""
    (node, _), api = start(network, "third", KUBERNETES["ConfigMap"]["data"]), network.api["third"]
    eventually(lambda: not passes(api, "startupProbe") and "it has not started")
    assert passes(api, "livenessProbe") and not passes(api, "readinessProbe")
    seed = network.start_node("first", "--listen", network.listen["first"])
    eventually(lambda: not passes(api, "readinessProbe") and "it is not ready")

    seed.send_signal(signal.SIGSTOP)
    eventually(lambda: not network.submit("third", 10) and "nothing was accepted")
    node.terminate()
    assert node.wait(POD["terminationGracePeriodSeconds"] - CONTAINER["lifecycle"]["preStop"]["sleep"]["seconds"]) == 0


def main():
    checks = [check_names, check_exposure, check_compose, check_kubernetes]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        network = Network(Path(sys.argv[1]), Path(folder), cleanup)
        for check in checks:
            check(network)
            print(f"{check.__name__} ... ok", flush=True)
    print(f"manifests: {len(checks)} passed, 0 failed")


if __name__ == "__main__":
    main()
