"""A book rolls for twelve months at lenders that admit only the library. Every answer is pandas' on the rows of the dates that it names.

The tests share one cluster, and run in order. Three calls are made each month, and the others each quarter.
LARKSPUR_ROLLING_ROWS gives another size of book, and then every call is made each month.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import date

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, errors
from numpy.testing import assert_allclose, assert_array_equal
from sklearn import linear_model, metrics

from ...harness.cluster import running_cluster
from .books import write
from .credit import members
from .rolling_book import MONTH_ENDS, POLICY, RollingBook

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BOOK = RollingBook(int(os.environ.get("LARKSPUR_ROLLING_ROWS", 200_000)))
EARLY, LATE = 'issued < "2023-01-01"', 'issued >= "2023-01-01"'
NUMBERS = ["rate", "log(income)", "utilization"]
MONTHLY = "default rate", "refit on numbers", "psi of the score"
REFUSED: dict[tuple[date, str], str | None] = {}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("months")
    for lender in BOOK.lenders:
        write(folder / "data" / lender, BOOK.export(lender, MONTH_ENDS[0]))
    (folder / "policy.json").write_text(json.dumps(POLICY))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json", as_of=MONTH_ENDS[0]) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder).where_able()


@pytest.fixture(scope="module")
def scorecard(client):
    return LogisticRegression(penalty=None, encoding="woe", client=client).fit("loans", "bad", ["rate", "score", "grade"])


def rows_behind(as_of, where=None):
    rows = BOOK.pooled({lender: date.fromisoformat(str(day)) for lender, day in as_of.items()})
    return rows.query(where) if where else rows


def default_rate(client, where=None):
    found = client.means("loans", "bad", where=where)
    if found.bad.isna().any():
        raise errors.TooFewRows("withheld")
    assert found.bad.item() == pytest.approx(rows_behind(found.attrs["as_of"], where).bad.mean(), rel=1e-9)


def mean(client, column, by):
    table = client.means("loans", column, by=by)
    if len(table) == 1 or table[column].isna().any():
        raise errors.TooFewRows("withheld")
    rows = rows_behind(table.attrs["as_of"])
    assert_allclose(table[column], [rows[column][own].mean() for own in members(rows[by], table)], rtol=1e-9)


def histogram(client, column):
    table = client.histogram("loans", column)
    assert_array_equal(table["count"], np.sum(members(rows_behind(table.attrs["as_of"])[column], table), axis=1))


def refit(client, columns, where=None, **options):
    model = LogisticRegression(penalty=None, client=client, **options).fit("loans", "bad", columns, where=where)
    assert sorted([*model.as_of_, *model.left_out_]) == BOOK.lenders
    rows = rows_behind(model.as_of_, where)
    pooled = linear_model.LogisticRegression(C=np.inf, solver="newton-cholesky", tol=1e-14).fit(model.preprocess(rows), rows.bad)
    assert np.linalg.norm(model.coef_ - pooled.coef_) < 1e-9 * np.linalg.norm(pooled.coef_)


def assert_is_the_index(found, values_of):
    counts = [np.sum(members(values_of(rows_behind(found.as_of, where)), found.table), axis=1) for where in (EARLY, LATE)]
    expected, actual = (own / own.sum() for own in counts)
    assert found.psi == pytest.approx(np.sum((actual - expected) * np.log(actual / expected)), rel=1e-9)


def validation(scorecard):
    found = scorecard.validate("loans", "bad")
    rows = rows_behind(found.as_of)
    least, most = found.auc_bounds
    assert least <= metrics.roc_auc_score(rows.bad, scorecard.decision_function(rows)) <= most


def monthly_calls(client, scorecard):
    def psi(column):
        assert_is_the_index(client.psi("loans", column, expected=EARLY, actual=LATE), lambda rows: rows[column])

    def psi_of_scores():
        found = scorecard.psi("loans", expected=EARLY, actual=LATE)
        assert_is_the_index(found, lambda rows: pd.Series(scorecard.predict_proba(rows)[:, 1]))

    return {
        "default rate": lambda: default_rate(client),
        "refit on numbers": lambda: refit(client, NUMBERS),
        "psi of the score": lambda: psi("score"),
        "default rate by grade": lambda: mean(client, "bad", "grade"),
        "default rate of long loans": lambda: default_rate(client, 'term == "long"'),
        "amount by grade": lambda: mean(client, "amount", "grade"),
        "histogram of the rate": lambda: histogram(client, "rate"),
        "refit of the scorecard": lambda: refit(client, ["rate", "score", "grade"], encoding="woe"),
        "refit on late loans": lambda: refit(client, NUMBERS, LATE),
        "psi of the purpose": lambda: psi("purpose"),
        "psi of the scorecard": psi_of_scores,
        "validation of the scorecard": lambda: validation(scorecard),
    }


def test_the_first_version_has_the_clusters_date(client, scorecard):
    assert client.freshness("loans")["all"].to_dict() == dict.fromkeys(BOOK.lenders, MONTH_ENDS[0])
    assert set(scorecard.as_of_.values()) == {MONTH_ENDS[0]}


@pytest.mark.parametrize(
    ("day", "complaint"),
    [("31/01/2025", "write it as 2025-03-31"), ("2025-02-30", "has no day"), ("2024-11-30", "is already as of 2024-12-31")],
)
def test_a_bad_date_is_refused(cluster, tmp_path, day, complaint):
    export = write(tmp_path / "next", BOOK.export("lender-7", MONTH_ENDS[6]))
    refused = cluster.command("publish", "--allow-dropped-rows", "--as-of", day, "lender-7", export, check=False)
    assert refused.returncode != 0 and complaint in refused.stderr


def test_a_dry_run_changes_nothing(cluster, client, tmp_path):
    before = client.datasets()
    export = write(tmp_path / "next", BOOK.export("lender-1", MONTH_ENDS[6]))
    report = cluster.command("publish", "--allow-dropped-rows", "--dry-run", "--as-of", MONTH_ENDS[6], "lender-1", export).stdout
    assert "nothing has changed" in report and "as of 2025-06-30" in report
    assert client.datasets() == before


def test_the_newest_loans_are_those_of_the_last_declared_period(scorecard):
    found = scorecard.psi("loans", expected=EARLY, actual=larkspur.NEWEST)
    assert "2023-01-01" in found.actual
    assert_is_the_index(found, lambda rows: pd.Series(scorecard.predict_proba(rows)[:, 1]))


def test_a_saved_model_keeps_its_dates(scorecard, tmp_path):
    scorecard.save(tmp_path / "model.json")
    assert larkspur.load(tmp_path / "model.json").as_of_ == scorecard.as_of_


@pytest.mark.parametrize("day", MONTH_ENDS[1:], ids=str)
def test_a_months_answers_are_those_of_the_dates_that_they_name(cluster, client, scorecard, tmp_path, day):
    def publish(lender):
        export = write(tmp_path / lender, BOOK.export(lender, day))
        return cluster.command("publish", "--allow-dropped-rows", "--as-of", day, lender, export).stdout

    with ThreadPoolExecutor(4) as owners:
        print(*owners.map(publish, BOOK.lenders), sep="")
    dates = client.freshness("loans")
    print(dates)
    assert dates["all"]["lender-1"] >= MONTH_ENDS[MONTH_ENDS.index(day) - 1]

    for name, call in monthly_calls(client, scorecard).items():
        if day.month % 3 and name not in MONTHLY and "LARKSPUR_ROLLING_ROWS" not in os.environ:
            continue
        REFUSED[day, name] = None
        try:
            call()
        except (errors.TooFewRows, errors.PolicyDenied) as refusal:
            REFUSED[day, name] = refusal.message
        print(day, name, REFUSED[day, name] or len(client.jobs(limit=1)[0].result().versions))
    assert not [REFUSED[day, name] for name in MONTHLY if REFUSED[day, name]]


def test_under_a_tenth_of_the_years_calls_were_refused():
    refused = {call: reason for call, reason in REFUSED.items() if reason}
    assert len(refused) < len(REFUSED) / 10, refused
