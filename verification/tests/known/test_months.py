"""Ordinary publications of a lender's, after which ordinary work is refused."""

import json
import shutil
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import numpy as np
import pandas as pd
import pytest

from ...harness.cluster import eventually
from .books import loans, refusal_of
from .marks import known_issue

pytestmark = pytest.mark.filterwarnings("ignore")

BEHIND = "lacks its last publication"


def state_of(cluster, site):
    with closing(HTTPConnection(urlsplit(cluster.nodes[site]["metrics"]).netloc, timeout=10)) as page:
        try:
            page.request("GET", "/health")
            return json.load(page.getresponse())["state"]
        except OSError:
            return None


@known_issue("ST6: a month that is published under an unreadable policy ends a view's answers", symptom="the short loans")
def test_a_view_outlasts_a_publication_under_a_broken_policy(consortium):
    policy, book = {"segments": {"loans": {"term": [48]}}}, loans(0, 3000)
    sites = consortium(policy, {"north": book})
    month = loans(10_000, 600).assign(term=np.where(np.arange(600) < 1, 60, 12))

    sites.adopt("north", policy | {"scripts": ["library", "an-approval-that-is-not-there.json"]})
    sites.publish("north", month, "--append", check=False)
    sites.adopt("north", policy)
    eventually(lambda: not refusal_of(lambda: sites.client.count("loans")), 60, "the mended policy")

    refusal = refusal_of(lambda: sites.client.means("loans", ["amount"], where="term < 48"))
    assert not refusal, f"the short loans give {refusal}"


@known_issue("ST7: a site that lost its disks while rows waited stays down", symptom="still lacks")
def test_a_site_on_old_disks_serves_once_its_last_export_is_published_again(consortium, tmp_path):
    parts = [loans(0, 2000), loans(10_000, 600), loans(20_000, 20)]
    sites = consortium({}, {"north": parts[0]})
    node = sites.cluster.folder / "nodes" / "north"
    shutil.copytree(node, tmp_path / "old", ignore=shutil.ignore_patterns("*.sock", "*.socket"))
    for month in parts[1:]:
        sites.publish("north", month, "--append")
    sites.cluster.kill("north")
    for store in ("state/store", "marks/store"):
        shutil.rmtree(node / store)
        shutil.copytree(tmp_path / "old" / store, node / store)
    sites.cluster.command("start", "north", check=False)
    eventually(lambda: state_of(sites.cluster, "north") == BEHIND, 60, "the site to notice")

    sites.publish("north", pd.concat(parts), check=False)

    assert state_of(sites.cluster, "north") != BEHIND, "the site still lacks a version"


@known_issue("ST9: a new date does not judge a waiting view under the policy of today", symptom="still waits")
def test_a_view_moves_once_its_thin_segment_is_no_longer_declared(consortium):
    book, month = loans(0, 3000), loans(10_000, 1010).assign(term=np.repeat([12, 36, 60], [500, 500, 10]))
    sites = consortium({"segments": {"loans": {"term": [24, 48]}}}, {"north": book})
    sites.publish("north", month, "--append", "--as-of", "2025-01-31")

    sites.adopt("north", {"segments": {"loans": {"term": [24]}}})
    report = sites.publish("north", pd.concat([book, month]), "--as-of", "2025-02-28")

    assert "still serving" not in report, f"the view still waits: {report}"


@known_issue("ST10: months that have no loans yet count towards an unlisted limit on segments", symptom="PolicyDenied")
def test_a_filter_is_answered_beside_many_declared_segments(consortium):
    random, book = np.random.default_rng(1), loans(0, 40_000)
    levels = {"state": [f"s{number}" for number in range(50)], "grade": list("ABCDEFG")}
    book = book.assign(**{name: random.choice(own, len(book)) for name, own in levels.items()})
    segments = {"issued": ["monthly from 2024-06-01"], "term": [48], "state": [], "grade": []}
    sites = consortium({"segments": {"loans": segments}}, {"north": book})

    refusal = refusal_of(lambda: sites.client.count("loans", where='grade == "B"'))
    assert not refusal, refusal


@known_issue("ST2: a large month's changes are counted in a sample that is too small", symptom="still waits")
def test_a_large_month_serves_a_view_whose_every_segment_has_gained_enough(consortium):
    def month(first):
        random = np.random.default_rng(first)
        regions = np.where(random.permutation(300_000) < 100, 0, random.integers(1, 100, 300_000))
        return pd.DataFrame({"key": first + np.arange(300_000), "amount": random.integers(1000, 99_000, 300_000), "region": [f"r{each}" for each in regions]})

    sites = consortium({"segments": {"loans": {"region": []}}}, {"north": month(0)})

    report = sites.publish("north", pd.concat([month(0)[1:], month(300_000)]), "--erase")

    view = next(line for line in report.splitlines() if "by region" in line)
    assert " of 50" not in view, f"the smallest region has gained 100 loans, and the view still waits: {view}"
