"""After all the hostile scripts have run, no row's value or key is anywhere outside its site."""

import json
import struct
import urllib.request
from pathlib import Path

import numpy as np
import pytest

from . import people
from .people import SITES
from .search import keys_in, values_in
from .tap import node_folder


def found(site: str, data: bytes) -> list:
    return values_in(data, people.markers(site)) + keys_in(data, people.KEYS[site])


@pytest.mark.parametrize(
    "encode",
    [
        lambda value, key: b"abc" + struct.pack("<d", -value),
        lambda value, key: struct.pack(">d", value) + b"x",
        lambda value, key: f"row 7 is {value:.15g}.".encode(),
        lambda value, key: b"a" + struct.pack("<q", key),
        lambda value, key: f'"key":{key},'.encode(),
        lambda value, key: bytes(key >> 7 * i & 127 | 128 * (i < 7) for i in range(8)),
    ],
)
def test_the_search_finds_a_marker_in_any_form(encode):
    assert found("north", encode(people.column("north", "income")[7], int(people.KEYS["north"][7])))


def test_the_tap_sees_lawful_aggregates(outcomes, tap):
    lawful = people.column("north", "income") @ (people.column("north", "ticket") <= 50)
    assert values_in(tap.sent("north"), np.array([lawful]))


@pytest.mark.parametrize("site", SITES)
def test_no_marker_is_in_any_message(outcomes, tap, site):
    assert not found(site, tap.sent(site))


@pytest.mark.parametrize("site", SITES)
def test_no_marker_is_in_any_reply(outcomes, cluster, site):
    replies = [outcome for plans in outcomes.values() for outcome in plans.values()]
    texts = [json.dumps(reply.job) for reply in replies]
    with cluster.analyst() as api:
        texts += [json.dumps(api.request("GET", f"/v1/{page}").body) for page in ("datasets", "sites", "anchors")]
    outputs = [values.tobytes() for reply in replies for values in reply.outputs.values()]
    assert not found(site, " ".join(texts).encode() + b"".join(outputs))


@pytest.mark.parametrize("site", people.SIZES)
def test_no_marker_is_in_any_file_outside_the_site(outcomes, cluster, site):
    # The partner holds the same keys as the lenders, so its own folder is searched for values alone.
    home, partner = node_folder(cluster, site), node_folder(cluster, people.PARTNER)
    for file in cluster.folder.rglob("*"):
        if file.is_file() and home not in file.parents:
            data = file.read_bytes().rstrip(b"\0")
            assert not (values_in(data, people.markers(site)) if partner in file.parents else found(site, data)), file


@pytest.mark.parametrize("site", SITES)
def test_no_marker_is_in_the_sites_own_logs_or_metrics(outcomes, cluster, site):
    logs = [node_folder(cluster, site) / "output.log", *Path(cluster.nodes[site]["boundary_log"]).iterdir()]
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[site]["metrics"]) as page:
        assert not found(site, page.read() + b"".join(log.read_bytes() for log in logs))
