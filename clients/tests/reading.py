"""Holds the followers of all three clients to their rule, and has no error print a token. It needs what faults.py does."""

import contextlib
import re
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import packages
from harness import BINARY, ROOT, Gateway, Node, Proxy, id_of, make, need, say, until

TOKEN = "a-token-that-must-stay-secret"
# Each makes its follower, waits for the end of its input, and then reads to the end.
SOURCES = {
    "python": """
import sys, tidewire
follower = tidewire.Follower([tidewire.Node(it, sys.argv[2]) for it in sys.argv[1].split(",")], start=sys.argv[3] or None, follow=False)
print("made")
sys.stdin.read()
print(*(it.payload.decode() for page in follower for it in page.transactions))
""",
    "typescript": """
import { text } from "node:stream/consumers";
import { Follower, Node } from "tidewire";
const [addresses, token, start] = process.argv.slice(2);
const follower = new Follower(addresses.split(",").map((it) => new Node(it, token)), { start: start || undefined, follow: false });
console.log("made");
await text(process.stdin);
for await (const page of follower) for (const it of page.transactions) console.log(Buffer.from(it.payload).toString());
""",
}


class Distant(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.1)
                sink.sendall(data)
        self.close([source, sink])


def read(
    client: str, addresses: str, token: str = TOKEN, start: str = "", meanwhile: Callable[[], object] = list
) -> str:
    """All that it prints, its errors too."""
    if client == "watch":
        meanwhile()
        words = [BINARY, "watch", "--no-follow", "-f", "lines", "--api", addresses, "--api-token-file", "/dev/stdin"]
        done = subprocess.run(words, input=token, capture_output=True, text=True, timeout=90, check=False)
        return done.stdout + done.stderr
    process, lines = packages.start(
        client, SOURCES, addresses, token, start, stdin=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    need(until(lines))
    meanwhile()
    process.communicate(timeout=90)
    return " ".join(word for line in lines() for word in line)


def a_body_that_was_changed_on_its_way_is_not_given(client: str) -> bool:
    node = Node(client).start()
    node.pay(make(payload=b"Ada-pays-Ben-10,00"))

    def change(request: str) -> tuple[int, bytes]:
        status, answer = node.ask(request.split()[1])
        return status, re.sub(rb'("body":".{16})....', rb"\1RXZl", answer)

    return "Ada-pays-Ben-10,00" in read(client, f"{Gateway(node, change).api},{node.api}")


def the_end_has_what_a_peer_has_just_accepted(client: str) -> bool:
    payee = Node(client, "--no-discovery", listens=True).start()
    payer = Node(client, Distant(lambda: payee.address), "--no-discovery").start()
    need(until(lambda: payee.is_ready() and payer.is_ready()))
    payee.pay(make(payload=b"earlier"))

    def pay_after_another_clients_page() -> None:
        payee.ask("/v1/admissions/page")
        payer.pay(make(payload=b"just-now"))

    return "just-now" in read(client, payee.api, meanwhile=pay_after_another_clients_page)


def now_is_when_the_follower_was_made(client: str) -> bool:
    node = Node(client).start()
    address = Distant(lambda: node.api).address
    return "just-now" in read(client, address, start="now", meanwhile=lambda: node.pay(make(payload=b"just-now")))


def nor_is_it_earlier_though_the_first_request_is_slow(client: str) -> bool:
    node, delays = Node(client).start(), iter([3])
    node.pay(make(payload=b"too-early"))
    time.sleep(2)
    address = Gateway(node, lambda _: time.sleep(next(delays, 0))).api
    return read(client, address, start="now", meanwhile=lambda: node.pay(make(payload=b"new"))) == "made new"


def a_backlog_takes_few_round_trips(client: str) -> bool:
    node, payloads = Node(client).start(), [f"payment-{number}-".ljust(390, "x") for number in range(40_000)]
    node.accept([make(payload=it.encode()) for it in payloads])
    requests: list[str] = []
    given = read(client, Gateway(node, requests.append).api).removeprefix("made").split()
    # By pages alone it takes 40.
    return given == payloads and len(requests) < 30


def so_does_that_of_one_shard(client: str) -> bool:
    node, requests = Node(client).start(), list[str]()
    share = sum(
        int(id_of(it)[-8:], 16) % 8 == 0 for it in node.accept([make(payload=b"%390d" % it) for it in range(60_000)])
    )
    sources = {
        "python": SOURCES["python"].replace("follow=False", "follow=False, shard=(0, 8)"),
        "typescript": SOURCES["typescript"].replace("follow: false", "follow: false, shard: [0, 8]"),
    }
    process, lines = packages.start(
        client, sources, Gateway(node, requests.append).api, TOKEN, "", stdin=subprocess.DEVNULL
    )
    process.wait(90)
    say(f"{client} has made {len(requests)} requests")
    return sum(map(len, lines()[1:])) == share and len(requests) < 30


def a_token_is_taken_as_a_file_has_it_and_is_never_printed(client: str) -> bool:
    (ROOT / client).write_text(TOKEN)
    node = Node(client).start()
    node.pay(make(payload=b"for-customers"))
    node.stop()
    node.start("--api-token-file", ROOT / client)
    saved, broken = (read(client, node.api, it) for it in (f"\ufeff{TOKEN}\r\n", f"{TOKEN}\nand a second line"))
    return "for-customers" in saved and "one line" in broken and TOKEN not in saved + broken


verdicts = []
for check, clients in {
    a_body_that_was_changed_on_its_way_is_not_given: [*packages.languages(), "watch"],
    the_end_has_what_a_peer_has_just_accepted: [*packages.languages(), "watch"],
    # The command does not say when it has made its follower. Rust's has this test in crates/client/tests/scripts.rs.
    now_is_when_the_follower_was_made: packages.languages(),
    nor_is_it_earlier_though_the_first_request_is_slow: packages.languages(),
    a_backlog_takes_few_round_trips: [*packages.languages(), "watch"],
    so_does_that_of_one_shard: packages.languages(),
    a_token_is_taken_as_a_file_has_it_and_is_never_printed: [*packages.languages(), "watch"],
}.items():
    with ThreadPoolExecutor() as pool:
        for client, is_kept in zip(clients, pool.map(check, clients)):
            say("kept by" if is_kept else "BROKEN by", f"{client}:", check.__name__.replace("_", " "))
            verdicts.append(is_kept)
sys.exit(not all(verdicts))
