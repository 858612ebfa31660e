"""What Schemathesis cannot learn from the document: how to make a transaction, and how to read lines of JSON.

Left alone it would send only random bytes, and so see no answer to a submission but 400.
"""

import json, re, struct, time, zlib

import jsonschema_rs
import schemathesis

has_sent_orphan = set()
LARGEST = 2**64 - 1
# Where arithmetic overflows. Random text never comes near these.
EXTREME_DURATIONS = [f"{LARGEST}s1000ms", f"500ms{LARGEST}.5s", f"{LARGEST}s", f"{2**63 - 1}s"]
EXTREME_NUMBERS = [2**32, 2**63 - 1, 2**63, LARGEST]


def transaction(payload, age_ms=0, parent=b""):
    created_ms = int(time.time() * 1000) - age_ms
    return struct.pack(">BQB", 1, created_ms, len(parent) // 40) + parent + payload


def make_extreme(query):
    """Replaces about a quarter of the durations and numbers."""
    for name, value in query.items():
        choice, dice = divmod(zlib.crc32(repr((name, value)).encode()), 4)
        if dice == 0 and name in ("wait", "duration"):
            query[name] = EXTREME_DURATIONS[choice % len(EXTREME_DURATIONS)]
        elif dice == 0 and name in ("from", "from_ms", "to_ms", "sample", "limit"):
            query[name] = EXTREME_NUMBERS[choice % len(EXTREME_NUMBERS)]


@schemathesis.hook
def before_call(context, case, kwargs):
    """Turns some of the generated requests into ones that get further."""
    if case.query and re.fullmatch(r"\d+ ?\w+", str(case.query.get("wait"))):
        case.query["wait"] = "1ms"
    if case.query and case.meta.generation.mode.is_positive:
        make_extreme(case.query)
    if case.path == "/v1/admissions":
        # Otherwise the answer never ends.
        case.query = case.query or {}
        if str(case.query.get("follow", True)).lower() == "true":
            case.query["follow"] = "false"
    elif case.method == "POST" and case.path != "/v1/lookups" and case.meta.generation.mode.is_positive:
        payload = repr(case.body).encode()
        members = [transaction(payload), transaction(payload, age_ms=3_600_000), transaction(bytes(70_000)), payload]
        if case.path not in has_sent_orphan:
            # The node waits 8 s for a parent, so this is tried only once.
            has_sent_orphan.add(case.path)
            members = [transaction(payload, parent=members[1][1:9] + bytes(32))]
        framed = b"".join(struct.pack(">I", len(member)) + member for member in members)
        case.body = framed if case.path in ("/v1/batches", "/v1/submissions") else members[zlib.crc32(payload) % len(members)]


@schemathesis.check
def each_line_conforms(context, response, case):
    """These lines are written by hand, so a member that the document lacks is a failure too."""
    if case.path == "/v1/admissions" and response.status_code == 200 and case.query.get("format") != "binary":
        components = case.operation.schema.raw_schema["components"]
        line = {**components["schemas"]["Admission"], "additionalProperties": False, "components": components}
        validator = jsonschema_rs.validator_for(line)
        lines = response.content.splitlines()
        has_gaps = str(case.query.get("gaps")).lower() == "true"
        if has_gaps or "tidewire-end" in response.headers and str(case.query.get("follow")).lower() == "false":
            last = {**components["schemas"]["Heartbeat"], "additionalProperties": False, "components": components}
            required = ["cursor", "end", *["gaps"] * has_gaps]
            assert jsonschema_rs.validator_for({**last, "required": required}).is_valid(json.loads(lines.pop()))
        for text in lines:
            members = json.loads(text)
            flags = {name for name in ("behind", "partial", "overdue") if members.get(name) is True}
            is_heartbeat = "heartbeats" in case.query and set(members) - flags == {"cursor"}
            assert is_heartbeat or validator.is_valid(json.loads(text)), text
    if case.path == "/v1/submissions" and response.status_code == 200:
        components = case.operation.schema.raw_schema["components"]
        validator = jsonschema_rs.validator_for({**components["schemas"]["StreamedAnswer"], "components": components})
        for text in filter(None, response.content.splitlines()):
            assert validator.is_valid(json.loads(text)), text
