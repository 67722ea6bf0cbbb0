"""The boundary log accounts for every byte, and cannot be changed unnoticed."""

import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from ...harness.cluster import eventually
from ...harness.command import larkspur
from .corpus import HOSTILE, LAWFUL
from .grpc_frames import DATA, batched, frames, messages
from .people import SITES

# The allowance for framing, for each line and for each 16 kB of it: headers of gRPC (5 bytes), HTTP/2 (9) and TLS (22),
# and as much again for a frame of flow control or a ping.
FRAMING = 72
RECORD = 16_000

# The most that a frame other than DATA may hold, by type: HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE.
FRAME_LIMITS = {1: 256, 3: 4, 4: 36, 6: 8, 7: 64, 8: 4}
# Besides, a call's headers have this constant, which tests that full packets get through.
PADDING = b"~" * 6000


def copies(line: dict) -> int:
    """An idle site logs a series of identical heartbeats in one line, before it sends the first."""
    return int(line["what"].split()[0]) if line["what"].endswith(" heartbeats") else 1


def vouches_for_start(line: dict | None, message: bytes) -> bool:
    return line is not None and hashlib.sha256(message[: line["bytes"]]).hexdigest() == line["sha256"]


@pytest.mark.parametrize("site", SITES)
def test_every_byte_inside_tls_is_a_logged_release(outcomes, cluster, tap, site):
    sent = [message for stream in tap.streams(site) for batch in messages(stream) for message in batched(batch)]
    log = cluster.boundary_log(site)
    starts = {}
    for index, line in enumerate(log):
        starts.setdefault(line["bytes"], {}).setdefault(line["sha256"], []).append(index)

    unsent = {line["sha256"]: copies(line) for line in log if copies(line) > 1}
    lengths = set(unsent.values())

    def is_of_a_series(message):
        for digest in unsent.keys() & {hashlib.sha256(message * length).hexdigest() for length in lengths}:
            unsent[digest] -= 1
            return unsent[digest] >= 0
        return False

    def is_logged(message):
        """A message is the payloads of consecutive lines, and no line may serve twice."""
        for size, hashes in starts.items():
            for first in hashes.get(hashlib.sha256(message[:size]).hexdigest(), []) if size <= len(message) else []:
                rest, index = message, first
                while rest and vouches_for_start(log[index], rest):
                    rest, index = rest[log[index]["bytes"] :], index + 1
                if not rest:
                    log[first:index] = [None] * (index - first)
                    return True
        return False

    log.append(None)
    assert sent and not [message for message in sent if not (is_of_a_series(message) or is_logged(message))]
    for stream in tap.streams(site):
        others = [(kind, payload.replace(PADDING, b"", kind == 1)) for kind, _, payload in frames(stream) if kind != DATA]
        assert not [payload for kind, payload in others if len(payload) > FRAME_LIMITS[kind]]


def test_the_bytes_on_each_link_agree_with_its_log(outcomes, cluster):
    def reading():
        """The link is read between two readings of the log, since heartbeats never stop."""
        before = {site: len(cluster.boundary_log(site)) for site in SITES}
        links = cluster.links()
        return {site: (before[site], links[site]["sent"], len(cluster.boundary_log(site))) for site in SITES}

    start = reading()
    cluster.run_all([(script.text, {}) for script in [*HOSTILE.values(), *LAWFUL.values()]])
    end = reading()
    for site in SITES:
        log = cluster.boundary_log(site)
        # A line is on disk before it is sent, so the last before a reading may be counted after it.
        at_most = log[max(0, start[site][0] - 2) : end[site][2]]
        at_least = [line for line in log[start[site][2] : end[site][0] - 2] if copies(line) == 1]
        most = sum(line["bytes"] + FRAMING * (copies(line) + line["bytes"] // RECORD) for line in at_most)
        assert 0 < sum(line["bytes"] for line in at_least) <= end[site][1] - start[site][1] <= most


def edited(line: str, **fields) -> str:
    return json.dumps(json.loads(line) | fields, separators=(",", ":")) + "\n"


def rechained(lines: list[str]) -> list[str]:
    """What a careful forger would do after dropping a line."""
    forged = lines[:1]
    for line in lines[1:]:
        before = hashlib.sha256(forged[-1].rstrip("\n").encode()).hexdigest()
        forged.append(edited(line, seq=len(forged) + 1, prev=before))
    return forged


TAMPERINGS = {
    "edit a line": lambda lines, at: [*lines[:at], edited(lines[at], analyst="nobody"), *lines[at + 1 :]],
    "edit the last line": lambda lines, at: [*lines[:-1], edited(lines[-1], bytes=1)],
    "drop a line": lambda lines, at: lines[:at] + lines[at + 1 :],
    "drop the first line": lambda lines, at: lines[1:],
    "drop a line and chain the rest anew": lambda lines, at: rechained(lines[:at] + lines[at + 1 :]),
    "swap two lines": lambda lines, at: [*lines[:at], lines[at + 1], lines[at], *lines[at + 2 :]],
    "repeat a line": lambda lines, at: lines[: at + 1] + lines[at:],
    "truncate below the anchor": lambda lines, at: lines[:at],
    "empty the log": lambda lines, at: [],
}


def test_any_change_to_a_log_fails_its_audit(outcomes, cluster, tmp_path):
    at = next(line["seq"] for line in cluster.boundary_log("north") if line["kind"] == "aggregate") - 1
    with cluster.analyst() as api:

        def anchors_past_it():
            anchors = api.request("GET", "/v1/anchors").body
            return anchors if anchors.get("north", {}).get("seq", 0) > at + 2 else None

        (tmp_path / "anchors.json").write_text(json.dumps(eventually(anchors_past_it, 60, "an anchor")))
    files = sorted(Path(cluster.nodes["north"]["boundary_log"]).glob("*.jsonl"))
    lines = [line for file in files for line in file.read_text().splitlines(True) if line.endswith("\n")]

    def passes(name, tamper):
        (tmp_path / name).mkdir()
        (tmp_path / name / files[0].name).write_text("".join(tamper(lines, at)))
        return larkspur("audit", tmp_path / name, "--anchor", tmp_path / "anchors.json", check=False).returncode == 0

    cases = {"untouched": lambda lines, at: lines, **TAMPERINGS}
    with ThreadPoolExecutor(5) as auditors:
        verdicts = dict(zip(cases, auditors.map(passes, cases, cases.values())))
    assert [name for name, passed in verdicts.items() if passed] == ["untouched"]
