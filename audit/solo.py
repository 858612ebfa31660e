"""Short trials of a node on its own, which has no peer to make up for a loss. Most were bugs once."""

import contextlib
import shutil
import signal
import socket

from node import API_PORT, PEER_PORT, Node, command
from record import check, now, sleep, together, until
from transactions import framed, id_of, make


def solo():
    trials = [refusals, paused_request, damaged_repeat, damaged_ancestor, damage_and_power, failing_reads]
    trials += [restored_cursor, wrong_clock_at_start, clock_put_right, full_and_ahead, other_settings, web_page]
    together(*[(trial, Node()) for trial in trials], (clones, Node(), Node(), Node()))


def refusals(node):
    node.start()
    check("a network of one is ready", until(node.is_ready, 3))
    check("a network of one says what is absent", node.code_of("/v1/transactions/" + id_of(make())) == "not_found")
    time_ms, ghost = int(now() * 1000), id_of(make())
    for expected, body in [
        ("invalid", b""),
        ("invalid", make(size=65527)),
        ("accepted", make(size=65526)),
        ("invalid", make([ghost, ghost], created_ms=time_ms + 1_000_000)),
        ("invalid", make([ghost], created_ms=1000)),
        ("invalid", make([ghost], created_ms=time_ms + 8_000_000)),
        ("clock", make([ghost], created_ms=time_ms + 1_000_000)),
        ("clock", make(created_ms=2**64 - 1)),
        ("clock", make(created_ms=0)),
        ("accepted", make(created_ms=time_ms - 110_000)),
        ("missing_parents", make([ghost])),
    ]:
        began, answer = now(), node.submit(body)
        check("refusals come in order", answer["code"] == expected and now() - began < 10, (expected, answer))
    body = make()
    status, _ = node.request("/v1/batches", framed([body]) + b"\0\0\1")
    check("a broken batch is not taken in part", status == 400 and not node.serves(body), status)
    status, _, _ = command("node", "--data-dir", node.folder, "--api", f"{node.ip}:{API_PORT + 8}")
    check("a second node on a folder refuses to start", status != 0)


def paused_request(node):
    body, answer = make(), b""
    with socket.create_connection((node.start().ip, API_PORT), timeout=5) as client:
        client.sendall(b"POST /v1/transactions HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % len(body))
        client.sendall(body[:50])
        sleep(1)
        node.process.send_signal(signal.SIGSTOP)
        client.sendall(body[50:200])
        sleep(62)
        node.process.send_signal(signal.SIGCONT)
        sleep(1)
        with contextlib.suppress(OSError):
            client.sendall(body[200:])
            sleep(1)
            answer = client.recv(9999)
    check("a pause never makes a valid transaction invalid", b'"invalid"' not in answer, answer)
    node.stop()


def fill_and_seal(node):
    """A restart and a moment's quiet get the transactions into an indexed file, which is not read again at a start."""
    bodies = node.start().fill(200)
    node.stop()
    node.start()
    sleep(2)
    return bodies


def damaged_repeat(node):
    victim = fill_and_seal(node)[50]
    node.stop()
    node.spoil(victim)
    code = node.start().submit(victim)["code"]
    node.kill()
    check("an OK for a repeat means an intact copy", code != "accepted" or node.start().serves(victim))


def damaged_ancestor(node):
    ancestor = node.start().fill(50)[9]
    parent = make([id_of(ancestor)])
    node.submit(parent)
    node.stop()
    node.spoil(ancestor)
    node.start().serves(ancestor)
    sleep(2)
    is_kept = node.submit(make([id_of(parent)]))["code"] != "accepted" or node.serves(ancestor)
    check("an OK covers ancestors, even after damage", is_kept, "accepted without its grandparent")


def damage_and_power(node):
    bodies = node.start().fill(200)
    node.kill()
    node.lose_power()
    node.spoil(bodies[10])
    lost = set(map(id_of, bodies)).difference(node.start().ids())
    check("one bad bit and a loss of power cost one transaction", len(lost) <= 1, f"lost {len(lost)}")


def failing_reads(node):
    bodies = fill_and_seal(node)
    node.afflict(reads_fail=True)
    node.status_of("/v1/transactions/" + id_of(bodies[0]))
    sleep(1.5)
    node.afflict()
    sleep(1)
    node.kill()
    check("reads that fail for a while destroy nothing", len(node.start().ids()) == len(bodies))


def restored_cursor(node):
    node.start().fill(10)
    node.stop()
    copy = shutil.copytree(node.folder, node.folder.with_suffix(".old"))
    node.start().fill(100)
    cursor = node.listing()[-1]["cursor"]
    node.stop()
    shutil.rmtree(node.folder)
    shutil.copytree(copy, node.folder)
    skipped = set(map(id_of, node.start().fill(300))).difference(node.ids("&after=" + cursor))
    check("cursors never skip, even on an old folder", not skipped, f"skipped {len(skipped)}")


def wrong_clock_at_start(node):
    bodies = node.start().fill(200)
    node.afflict(clock_ahead_s=3 * 3600)
    sleep(2)
    check("a clock that jumps expires nothing", node.serves(bodies[0]))
    node.kill()
    node.start()
    sleep(2)
    node.kill()
    node.afflict()
    check("a start with a wrong clock destroys nothing", len(node.start().ids()) == len(bodies))


def clock_put_right(node):
    node.afflict(clock_ahead_s=86400)
    node.start()
    sleep(1)
    node.afflict()
    sleep(3)
    answer = node.submit(make())
    check("a node works once its clock is put right", answer["code"] == "accepted", answer)


def full_and_ahead(node):
    node.flags, accepted = ["--max-pool-size=16MiB"], []
    node.start()
    while node.submit(body := make(size=60000))["code"] == "accepted":
        accepted.append(id_of(body))
    node.kill()
    node.afflict(clock_ahead_s=3 * 3600)
    node.start().submit(make(created_ms=int((now() + 3 * 3600) * 1000), size=60000))
    sleep(6)
    node.kill()
    node.afflict()
    lost = set(accepted).difference(node.start().ids())
    check("a start with a wrong clock destroys nothing, even in a full pool", accepted and not lost, len(lost))


def other_settings(node):
    bodies = node.start().fill(200)
    node.stop()
    for flags in ["--ttl=2s"], ["--max-clock-error=1s"], ["--network=staging"]:
        status, _, errors = command("node", "--data-dir", node.folder, "--api", node.api, *flags)
        check("a pool is not used under other settings", status != 0 and "adopt" in errors, (flags, errors))
    check("a pool is not used under other settings", len(node.start().ids()) == len(bodies))


def web_page(node):
    body, plain = make(), node.start().headers
    node.headers = plain | {"Origin": "https://shop.example"}
    status, _ = node.request("/v1/transactions", body)
    node.headers = plain
    check("a web page cannot submit", status == 403 and not node.serves(body), status)


def clones(listener, original, clone):
    listener.flags = [f"--listen={listener.ip}:{PEER_PORT}"]
    original.flags = clone.flags = [f"--seed={listener.ip}:{PEER_PORT}"]
    listener.start()
    original.start().fill(10)
    original.stop()
    shutil.copytree(original.folder, clone.folder)
    original.start()
    clone.start()
    sleep(10)
    ages = [link["age_ms"] for link in listener.json("/v1/status")["links"]]
    check("nodes with copies of one folder both keep their links", len(ages) == 2 and min(ages) > 5000, ages)
