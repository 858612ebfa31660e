"""H1358: A stream of submissions stays open after its token has been replaced, for as long as its client sends pings.

With --control the client sends a transaction, which ends the stream.
"""

import http.client
import signal
import sys
import time

from harness import CONTROL, ROOT, Node, framed, make, need, say, until

(token := ROOT / "token").write_text(OLD := "the-token-that-has-leaked")
node = Node("node", "--api-token-file", token).start()


def ask(path: str, method: str = "GET", **headers: str) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(node.api, timeout=10)
    connection.putrequest(method, path)
    for name, value in {"Authorization": f"Bearer {OLD}", **headers}.items():
        connection.putheader(name.replace("_", "-"), value)
    connection.endheaders()
    return connection


stream = ask("/v1/submissions", "POST", Transfer_Encoding="chunked")
line, answers = stream.sock, stream.getresponse()


def exchange(body: bytes) -> bytes:
    try:
        line.sendall(b"%x\r\n%b\r\n" % (len(body), body))
        return answers.readline()
    except (OSError, http.client.HTTPException):
        return b""


need(exchange(bytes(4)) == b"\n", "there is no stream")
token.write_text("the-token-that-replaces-it")
node.process.send_signal(signal.SIGHUP)
need(until(lambda: ask("/v1/status").getresponse().status == 401, 10), "the token was not replaced")
time.sleep(10)
answer = exchange(framed([make()]) if CONTROL else bytes(4))
say(f"10 s after the token was replaced, the stream answers {answer!r}")
sys.exit(1 if answer == b"\n" or b"accepted" in answer else 0)
