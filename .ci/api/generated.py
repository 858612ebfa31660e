"""Pays, and reads the admissions by pages, with nothing but a client that was generated from the OpenAPI document."""

import base64, io, struct, sys

from tidewire_client import AuthenticatedClient
from tidewire_client.api.reading import admissions_page, transaction
from tidewire_client.api.submitting import submit
from tidewire_client.api.watching import status
from tidewire_client.models import Code, SubmitUntil
from tidewire_client.types import File

client = AuthenticatedClient(base_url=sys.argv[1], token=sys.argv[2], timeout=30)
cursor = admissions_page.sync(client=client, from_="now").next_

sent = {}
while len(sent) < 25:
    body = struct.pack(">BQB", 1, status.sync(client=client).time_ms, 0) + b"generated %d" % len(sent)
    while (answer := submit.sync(client=client, body=File(io.BytesIO(body)), until=SubmitUntil.RELAYED)).code == Code.BUSY:
        pass
    assert answer.relayed is False, "this node has no peer"
    assert transaction.sync(answer.id, client=client, wait="1s").payload.read() == body
    sent[answer.id] = body

read, more = [], True
while more:
    page = admissions_page.sync(client=client, after=cursor, limit=10, bodies=True, wait="1s")
    read += [(admission.id, base64.b64decode(admission.body)) for admission in page.admissions]
    cursor, more = page.next_, page.more
assert read == list(sent.items()), read
assert admissions_page.sync(client=client, limit=0).code == Code.INVALID
