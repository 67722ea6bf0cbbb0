"""One month's trouble that costs the figures of others."""

import larkspur
import numpy as np
import pandas as pd
import pytest

from .books import ANY_SCRIPT, loans, refusal_of
from .marks import known_issue

pytestmark = pytest.mark.filterwarnings("ignore")

OUTCOME = {"outcomes": {"loans": ["bad"]}}
BEFORE = 'issued < "2025-01-01"'


@known_issue("ST11: a second declared column blanks the indices of a month with a few defaults", symptom="no index")
def test_a_month_with_few_defaults_has_its_indices(consortium):
    book = loans(0, 20_000, defaults=0.03)
    sites = consortium(OUTCOME | {"segments": {"loans": {"issued": ["monthly from 2025-01-01"], "term": [48]}}}, {"north": book})
    model = larkspur.LogisticRegression(penalty=None, client=sites.client).fit("loans", "bad", ["rate"])
    book = book.drop(book.query("bad == 0").index[:1200])
    book.loc[book.query("bad == 0").index[:120], "bad"] = 1
    january = loans(30_000, 3000, "2025-01-15").assign(bad=1 * (np.arange(3000) < 3))
    february = loans(40_000, 3000, "2025-02-15").assign(bad=0)
    sites.publish("north", pd.concat([book, january, february]), "--as-of", "2025-02-28", "--allow-dropped-rows")

    table = model.monitor("loans", "bad", baseline=BEFORE, by="issued", where='issued >= "2025-01-01"', bins=4)

    assert len(table) == 2
    assert table["psi rate"].notna().all(), f"a month has no index: {table.reason.tolist()}"


@known_issue("ST12: a month without outcomes stops work on the older months", symptom="TooFewRows")
def test_older_months_are_classed_while_the_newest_has_no_outcomes(consortium):
    book = pd.concat([loans(0, 6000), loans(10_000, 2000, "2025-01-15").assign(bad=np.nan)])
    sites = consortium(OUTCOME | {"segments": {"loans": {"issued": ["monthly from 2025-01-01"]}}}, {"north": book})

    refusal = refusal_of(lambda: sites.client.woe("loans", "rate", "bad", where=BEFORE))
    assert not refusal, refusal


@known_issue("ST14: a placeholder that many loans share is taken for one borrower, in silence", symptom="nothing of its borrowers")
def test_an_owner_hears_of_a_placeholder_among_the_borrowers(consortium):
    book = loans(0, 3000)
    sites = consortium(ANY_SCRIPT, {"north": book})

    report = sites.publish("north", book.assign(borrower=book.borrower.where(book.key % 40 > 0, "unknown")), check=False)

    refusal = refusal_of(lambda: sites.client.run('write(mean(read("loans")[, "amount"]), "mean")', {}))
    assert not refusal or "borrower" in report, f"a mean gives {refusal}, and the site said nothing of its borrowers"
