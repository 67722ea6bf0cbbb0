"""Each figure that is estimated from a score's bands lies within the bounds that come with it."""

import json
import re

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, _ranking
from sklearn.metrics import roc_auc_score

from ...harness.cluster import running_cluster
from ...harness.command import larkspur as command
from .books import LIBRARY, write

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

RANDOM, ROWS = np.random.default_rng(9205), 12_000
BUREAU = pd.DataFrame({"score": RANDOM.normal(size=ROWS).round(3), "arrears": 1 * (RANDOM.random(ROWS) < 0.06)})
LOANS = pd.DataFrame({"month": np.arange(ROWS) % 2, "rate": RANDOM.uniform(2, 20, ROWS).round(2)})
LOANS["bad"] = 1 * (RANDOM.logistic(size=ROWS) < -2.5 + 0.08 * LOANS.rate + 0.5 * BUREAU.score + 3 * BUREAU.arrears)
BOTH = LOANS.join(BUREAU)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("estimates")
    write(folder / "data/north", LOANS)
    (folder / "data/partner").mkdir()
    BUREAU.assign(rate=BUREAU.score).to_csv(folder / "data/partner/bureau.csv", index_label="key")
    policy = LIBRARY | {"masked_joins_with": ["*"], "dealers": ["*"], "segments": {"loans": {"month": [1]}}}
    (folder / "policy.json").write_text(json.dumps(policy))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json", dealers=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def joined(cluster):
    model = LogisticRegression(tolerance=1e-6, client=larkspur.connect(cluster.folder))
    return model.fit("loans", "bad", ["rate", "bureau.score", "bureau.arrears"])


def test_a_joined_models_predicted_rate_says_how_far_it_may_be_off(joined):
    line = joined.monitor("loans", "bad", baseline="month < 1", by="month", where="month >= 1").loc["1"]
    bound = float(re.search(r"predicted_rate: is estimated .*? off by at most ([\d.]+\d)", line.reason)[1])
    assert abs(line.predicted_rate - joined.predict_proba(BOTH.query("month == 1"))[:, 1].mean()) <= bound < line.predicted_rate


def test_a_joined_models_cutoffs_have_errors(joined):
    found, p = joined.cutoffs("loans", "bad"), joined.predict_proba(BOTH)[:, 1]
    assert len(found) >= 5 and (found.approval_rate_error < 0.05).all()
    for line in found.to_dict("records"):
        approved = p <= line["cutoff"]
        exact = {"approval_rate": approved.mean(), "bad_rate": BOTH.bad[approved].mean(), "expected_loss": p[approved].sum()}
        assert all(abs(line[name] - value) <= line[f"{name}_error"] for name, value in exact.items()), line


def test_a_lenders_column_is_not_taken_for_the_partners_of_the_same_name(cluster, tmp_path):
    model = LogisticRegression(client=larkspur.connect(cluster.folder)).fit("bureau", "loans.bad", ["rate"])
    with pytest.raises(ValueError, match="'rate' is a column of 'bureau', and not of 'loans'"):
        model.validate("loans", "bad")
    model.save(file := tmp_path / "model.json")
    done = command("score", cluster.folder / "nodes/north/config.json", file, "loans", "--out", tmp_path / "scores.csv", check=False)
    assert done.returncode and "is a column of 'bureau'" in done.stderr


def test_bands_that_can_hold_only_one_score_give_the_exact_auc():
    possible = np.array([0.01, 0.03, 0.05, 0.1, 0.2, 0.4])
    scores = RANDOM.choice(possible, 20_000)
    bad = RANDOM.random(len(scores)) < scores

    def auc_by(edges):
        band = np.searchsorted(edges, scores)
        counts, zeros = np.bincount(band), np.zeros(len(edges) + 1)
        bands = _ranking.Bands(np.array([-np.inf, *edges]), np.array([*edges, np.inf]), counts, np.bincount(band, bad), zeros, zeros, zeros)
        return _ranking.auc(bands.tied_by(possible))

    exact, pooled = roc_auc_score(bad, scores), auc_by([0.04, 0.07, 0.15, 0.3])
    assert auc_by([0.02, 0.04, 0.07, 0.15, 0.3]) == pytest.approx([exact] * 3, rel=1e-12)
    assert pooled.least <= exact <= pooled.most < pooled.least + 0.03
