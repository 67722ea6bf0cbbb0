"""A linked bureau's ordinary months, and plain fits on its columns."""

import json

import larkspur
import numpy as np
import pytest

from ...harness.cluster import eventually
from ...harness.command import larkspur as command
from .books import JOINED, LINKED, bureau_of, loans, refusal_of
from .marks import known_issue

pytestmark = pytest.mark.filterwarnings("ignore")

NORTH, SOUTH = loans(0, 6000), loans(100_000, 6000)
BUREAU = bureau_of(NORTH, SOUTH)
SITES = {"north": NORTH, "south": SOUTH, "credit": BUREAU}


@known_issue("ST4: a bureau's third refresh is refused, if one of its columns changes slowly", symptom="TOO_FEW_ROWS")
def test_a_bureau_refreshes_its_columns_every_month(consortium):
    random = np.random.default_rng(3)
    bureau = BUREAU.assign(enquiries=random.poisson(2, len(BUREAU)))
    sites = consortium(LINKED, SITES | {"credit": bureau})

    for _ in range(4):
        bureau["score"] += random.normal(0, 8, len(bureau)).round()
        bureau["enquiries"] += random.random(len(bureau)) < 0.13
        report = sites.publish("credit", bureau, check=False)
        assert "now serves" in report, report


@known_issue("ST5: one lender's closed range stops a bureau's publications for all", symptom="TOO_FEW_ROWS")
def test_a_bureau_publishes_while_an_erasure_has_closed_one_range(consortium):
    sites = consortium(LINKED, SITES)
    sites.publish("south", SOUTH[1:], "--erase")
    eventually(lambda: not refusal_of(lambda: sites.client.without("south").means("bureau", ["score"])), 60, "the other range")

    report = sites.publish("credit", BUREAU.assign(score=BUREAU.score + 0.5 + BUREAU.index % 7), check=False)

    assert "now serves" in report, report


@known_issue("ST13: a joined logit with both a weight and a filter is refused", symptom="RowDataRelease")
def test_a_joined_logit_takes_a_weight_and_a_filter(consortium):
    sites = consortium(JOINED | {"segments": {"loans": {"term": [48]}}, "weights": {"loans": ["amount"]}}, SITES)
    model = larkspur.LogisticRegression(penalty=None, tolerance=1e-7, client=sites.client)

    refusal = refusal_of(lambda: model.fit("loans", "bad", ["rate", "bureau.score"], where="term < 48", sample_weight="amount"))
    assert not refusal, refusal


@known_issue("ST16: doctor does not try a partner's address", symptom="passes")
def test_doctor_notices_a_partner_that_cannot_be_reached(consortium):
    sites = consortium(LINKED, {"north": NORTH, "credit": BUREAU})
    config = sites.cluster.folder / "nodes" / "north" / "config.json"
    assert json.loads(config.read_text())["partners"]
    assert command("doctor", config, check=False).returncode == 0

    sites.cluster.kill("credit")

    report = command("doctor", config, check=False)
    assert "credit" in report.stdout, "doctor passes a lender whose partner is down"
