#!/usr/bin/env python3
"""Submits a payment, and prints its ID once a node has it on its disk. Needs only the standard library.

    examples/wallet.py "a signed payment" [PARENT_ID ...]
"""

import http.client, json, os, pathlib, random, struct, sys, time

TOKEN_FILE = os.environ.get("TIDEWIRE_API_TOKEN_FILE")
HEADERS = {"Authorization": "Bearer " + pathlib.Path(TOKEN_FILE).read_text().strip()} if TOKEN_FILE else {}


def ask(method, path, body=None):
    """The node's answer. Refusals are JSON too, with a `code`."""
    node = http.client.HTTPConnection(os.environ.get("TIDEWIRE_API", "127.0.0.1:7401"), timeout=15)
    try:
        node.request(method, path, body, {**HEADERS, "Content-Type": "application/octet-stream"})
        return json.load(node.getresponse())
    except (OSError, http.client.HTTPException, ValueError) as error:
        return {"code": "no_answer", "detail": str(error)}
    finally:
        node.close()


def wrap(now_ms, parents, payload):
    # An ID begins with its stamp, and a child may not be stamped before a parent.
    created_ms = max([now_ms] + [int(parent[:16], 16) for parent in parents])
    return struct.pack(">BQB", 1, created_ms, len(parents)) + bytes.fromhex("".join(parents)) + payload


def submit(parents, payload):
    status = ask("GET", "/v1/status")
    if "code" in status:
        sys.exit(f"nothing was sent: {status['detail']}")
    transaction, may_spread = wrap(status["time_ms"], parents, payload), False
    for rest in [1, 2, 4, 8, 8, 8]:
        answer = ask("POST", "/v1/transactions", transaction)
        if answer["code"] == "accepted":
            return answer["id"]
        if answer["code"] in ("invalid", "unauthorized"):
            # That says nothing of an earlier try, whose envelope may have been another.
            if may_spread:
                break
            sys.exit(answer["detail"])
        may_spread = True
        # Only a stamp that has grown too old is replaced. In every other case the same bytes go again.
        if answer["code"] == "clock" and answer["time_ms"] > int.from_bytes(transaction[1:9], "big"):
            transaction = wrap(answer["time_ms"], parents, payload)
        else:
            time.sleep(rest * random.uniform(1, 1.5))
    sys.exit(f"no OK, though it may still spread: {answer['detail']}")


print(submit(sys.argv[2:], sys.argv[1].encode()))
