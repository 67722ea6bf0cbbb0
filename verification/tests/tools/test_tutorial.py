"""Follows docs/tutorial.md: its commands must succeed, and its Python must print what it shows, and run again on a new month."""

import doctest
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from numpy.testing import assert_allclose
from sklearn.metrics import roc_auc_score

from ...harness.command import ROOT, larkspur
from .credit import EXAMPLE
from .ranking import assert_ranks

TUTORIAL = ROOT / "docs" / "tutorial.md"
JOBS_WITH_THE_BUREAU = 3


@pytest.fixture
def checkout(tmp_path, monkeypatch):
    """A folder that stands for the root of the checkout."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)
    monkeypatch.setenv("MPLBACKEND", "Agg")
    for folder in ("bin", "examples", "python"):
        (tmp_path / folder).symlink_to(ROOT / folder)
    yield tmp_path
    larkspur("cluster", "down", "--dir", tmp_path / "run", check=False)


def shell(commands, **options):
    return subprocess.run(["bash", "-ec", commands], check=True, stdin=subprocess.DEVNULL, timeout=900, **options)


class OtherFigures(doctest.OutputChecker):
    """New rows change what is printed, but not what is refused."""

    def check_output(self, want, got, optionflags):
        return not want.startswith("larkspur.errors.") or super().check_output(want, got, optionflags)


def assert_reviewed(names, rows):
    cutoff = names["cutoff"].iloc[0]
    approved = rows.risk <= cutoff.cutoff
    assert abs(cutoff.approval_rate - approved.mean()) <= cutoff.approval_rate_error
    assert abs(cutoff.bad_rate - rows.bad[approved].mean()) <= cutoff.bad_rate_error
    months = rows[rows.Issued >= "2025"].groupby(rows.Issued.str[:7] + "-01")
    assert list(names["months"].index) == list(months.groups)
    for month, own in months:
        line = names["months"].loc[month]
        assert_allclose([line.rows, line.default_rate], [len(own), own.bad.mean()], rtol=1e-9)
        if np.isnan(line.predicted_rate):
            assert "predicted_rate" in line.reason
        else:
            assert line.predicted_rate == pytest.approx(own.risk.mean(), abs=1e-3), "it may be an estimate"
        assert line.auc_low <= roc_auc_score(own.bad, own.risk) <= line.auc_high


def follow(text, checker, jobs_before=0):
    """Runs the page's Python, compares its model with statsmodels' on the lenders' files, and gives the jobs so far."""
    session = doctest.DocTestParser().get_doctest(re.sub("(?m)^```.*", "", text), {}, TUTORIAL.name, str(TUTORIAL), 0)
    runner = doctest.DocTestRunner(checker, optionflags=doctest.NORMALIZE_WHITESPACE | doctest.ELLIPSIS)
    runner.run(session, clear_globs=False)
    assert runner.tries > 0 and runner.failures == 0
    model, jobs = session.globs["model"], len(session.globs["consortium"].jobs())
    assert jobs - jobs_before < 25 + JOBS_WITH_THE_BUREAU
    files = [*Path("lenders").glob("lender-*/*.csv"), *Path("month").glob("*.csv")]
    rows = pd.concat(map(pd.read_csv, files), ignore_index=True)
    fit = sm.Logit(rows.Status == "bad", model.preprocess(rows).assign(one=1)).fit(tol=1e-13, disp=False)
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)
    assert_ranks(session.globs["validation"], rows.Status == "bad", model.decision_function(rows))
    assert_reviewed(session.globs, rows.assign(bad=rows.Status == "bad", risk=model.predict_proba(rows)[:, 1]))
    return jobs


def test_the_tutorial(checkout):
    text = TUTORIAL.read_text()
    start, end = re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    shell(start)
    jobs = follow(text, doctest.OutputChecker())

    Path("month").mkdir()
    month = EXAMPLE["resampled"]("credit_data", 2000, seed=2).rename(lambda key: key + 1_000_000)
    month = EXAMPLE["dated"](month, "2025-04-01", "2025-04-30")
    month.drop(columns=["Assets", "Debt"]).to_csv("month/credit_data.csv", index_label="key")
    shell("bin/larkspur cluster publish --append --dir run lender-14 month")
    follow(text, OtherFigures(), jobs)

    shell(end)
    assert "whole and clean" in (checkout / "report.html").read_text()
    for plot in re.findall(r"!\[.*\]\(tutorial/(.*)\)", text):
        assert (checkout / plot).stat().st_size > 0


def test_the_readme_ends_at_a_logit_under_the_library(checkout):
    pattern = r"```python\n(.*?)```\n\n(.*?)\n\n"
    script, commands = re.search(pattern, (ROOT / "README.md").read_text(), re.DOTALL).groups()
    Path("fit.py").write_text(script)
    printed = shell(commands, stdout=subprocess.PIPE, text=True).stdout
    assert "std_error" in printed and "<Validation on 210,000 rows: AUC 0." in printed
