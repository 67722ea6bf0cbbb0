"""A book rolls at two lenders, as one dataset by months and as another by quarters. Each figure of `monitor` is pandas' for its dates.

The tests share one cluster, and run in order.
"""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
from sklearn import metrics

from ...harness.cluster import running_cluster
from ..known.marks import known_issue
from ..privacy.approvals import admitting_only, approve_all
from .credit import members
from .rolling_book import MONTH_ENDS, POLICY, RollingBook

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BOOK = RollingBook(250_000)
LENDERS = ["lender-1", "lender-2"]
SERIES = {"months": "monthly from 2025-01-01", "quarters": "quarterly from 2025-01-01"}
BASELINE, NEW = 'issued < "2024-07-01"', 'issued >= "2025-01-01"'


def export(folder, lender, day):
    rows = BOOK.export(lender, day)[["issued", "rate", "home", "bad"]]
    (folder / lender).mkdir(parents=True)
    for first, name in enumerate(SERIES):
        rows.set_axis(rows.index + first * 10**9).to_csv(folder / lender / f"{name}.csv", index_label="key")
    return folder / lender


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("segments")
    for lender in LENDERS:
        export(folder / "data", lender, MONTH_ENDS[0])
    segments = {name: {"issued": ["2024-07-01", "2024-10-01", series]} for name, series in SERIES.items()}
    (folder / "policy.json").write_text(json.dumps(POLICY | {"segments": segments, "outcomes": dict.fromkeys(SERIES, ["bad"])}))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json", as_of=MONTH_ENDS[0]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def models(cluster):
    client = larkspur.connect(cluster.folder)
    return {name: larkspur.LogisticRegression(encoding="woe", client=client).fit(name, "bad", ["rate", "home"]) for name in SERIES}


def assert_counts(table, side, dates, where, values_of):
    assert list(table[f"{side}_count"]) == list(np.sum(members(values_of(BOOK.pooled(dates).query(where)), table), axis=1))


@pytest.mark.parametrize("day", MONTH_ENDS[1:5], ids=str)
def test_each_new_month_is_monitored_at_once(cluster, models, tmp_path, day):
    for lender in LENDERS:
        print(cluster.command("publish", "--allow-dropped-rows", "--as-of", day, lender, export(tmp_path, lender, day)).stdout)
    for name, period in ("months", "MS"), ("quarters", "QS"):
        model = models[name]
        found = model.monitor(name, "bad", baseline=BASELINE, by="issued", where=NEW)
        print(found.to_string())
        dates, starts = found.attrs["dates"], pd.date_range("2025-01-01", day, freq=period)
        assert list(found.index) == [str(start.date()) for start in starts]
        assert dates[found.index[-1], "rows"] == dates[found.index[-1], "psi"] == dict.fromkeys(LENDERS, day)
        for (label, line), start in zip(found.iterrows(), starts, strict=True):
            where = f'issued >= "{label}" and issued < "{(start + starts.freq).date()}"'
            newest = BOOK.pooled(dict.fromkeys(LENDERS, day)).query(where)
            for figure, value in {"rows": len(newest), "default_rate": newest.bad.mean()}.items():
                is_old = min(dates[label, figure].values()) < day
                assert line[figure] == pytest.approx(np.nan if is_old else value, rel=1e-9, nan_ok=True)
                assert (f"{figure}: not served yet" in line.reason) == is_old
            for figure, values_of in {
                "psi": lambda rows, model=model: pd.Series(model.predict_proba(rows)[:, 1]),
                "psi rate": lambda rows: rows.rate,
            }.items():
                table = found.attrs["tables"][label, figure]
                assert np.isnan(line[figure]) == (min(dates[label, figure].values()) < day)
                assert_counts(table, "actual", dates[label, figure], where, values_of)
                assert_counts(table, "expected", dates[label, f"baseline of {figure}"], BASELINE, values_of)


@known_issue("C48: mortgage and rent share a bin", "no index of home")
def test_a_text_with_rare_levels_has_its_index_too(models):
    found = models["months"].monitor("months", "bad", baseline=BASELINE, by="issued", where='issued >= "2025-04-01"')
    dates, label = found.attrs["dates"], "2025-04-01"
    assert (label, "psi home") in found.attrs["tables"], "no index of home"
    for side, figure, where in ("actual", "psi home", f'issued >= "{label}"'), ("expected", "baseline of psi home", BASELINE):
        table = found.attrs["tables"][label, "psi home"]
        assert_counts(table, side, dates[label, figure], where, lambda rows: rows.home.replace("none", "(other)"))


@pytest.mark.parametrize("where", [BASELINE, 'issued < "2025-01-01"', 'issued >= "2024-10-01"', NEW])
@pytest.mark.parametrize("name", SERIES)
def test_every_cohort_still_has_a_default_rate(models, name, where):
    found = models[name].client.means(name, ["bad"], where=where)
    dates = {lender: pd.Timestamp(day).date() for lender, day in found.attrs["as_of"].items()}
    assert found.bad.item() == pytest.approx(BOOK.pooled(dates).query(where).bad.mean(), rel=1e-9)


def test_a_model_is_still_fitted_and_reviewed_on_the_baseline(models):
    refit = larkspur.LogisticRegression(encoding="woe", client=models["months"].client)
    found = refit.fit("months", "bad", ["rate", "home"], where=BASELINE).validate("months", "bad", where=BASELINE)
    rows = BOOK.pooled(found.as_of).query(BASELINE)
    assert found.auc_bounds[0] <= metrics.roc_auc_score(rows.bad, refit.predict_proba(rows)[:, 1]) <= found.auc_bounds[1]
    with pytest.warns(UserWarning, match="only one class of 'bad': 2025-04-01"):
        cutoffs = refit.cutoffs("months", "bad", by="issued")
    assert list(cutoffs.segment.unique()) == ["before 2024-07-01", "2024-07-01", "2024-10-01", "2025-01-01", "2025-02-01", "2025-03-01"]
    for line in cutoffs.itertuples():
        is_old = min(cutoffs.attrs["as_of_each"][line.segment].values()) < str(MONTH_ENDS[4])
        assert np.isnan(line.bad_rate) == line.reason.startswith("not served yet") == is_old


def test_the_newest_period_is_compared_with_a_baseline_that_waits(models):
    found = models["months"].client.psi("months", "rate", expected=BASELINE, actual=larkspur.NEWEST)
    assert found.as_of_each["actual"] == dict.fromkeys(LENDERS, MONTH_ENDS[4])
    for side, where in ("expected", BASELINE), ("actual", found.actual):
        assert_counts(found.table, side, found.as_of_each[side], where, lambda rows: rows.rate)


def test_an_approved_script_uses_the_version_that_serves_its_filter(cluster, tmp_path):
    first, last = (int(np.datetime64(day).astype(int)) for day in ("2024-07-01", "2024-10-01"))
    script = f"""X = read("months")
        write(sum(removeEmpty(target = X[, 2], margin = "rows", select = X[, 1] >= {first} & X[, 1] < {last})), "total")"""
    with admitting_only(cluster, approve_all(cluster, [(script, {})], tmp_path)):
        found = larkspur.connect(cluster.folder).run(script)
    assert found.as_of == dict.fromkeys(LENDERS, MONTH_ENDS[0])
    assert found["total"].item() == pytest.approx(BOOK.pooled(found.as_of).query('"2024-07-01" <= issued < "2024-10-01"').rate.sum(), rel=1e-9)
