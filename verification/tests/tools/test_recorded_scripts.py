"""A fit's recorded script names its columns, levels and sites, so a later publication cannot change what it means."""

import json
import re

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, errors
from larkspur._dml import level_id

from ...harness.cluster import running_cluster

HOMES = ['a "flat"', "b\\n", "c, probe(x)", "d\te", "é $X {0}", "rare 1", "rare 2"]
ROWS = 3000


def book(seed):
    random = np.random.default_rng(seed)
    home, age = random.choice(len(HOMES), ROWS, p=[0.19] * 5 + [0.025] * 2), random.normal(size=ROWS)
    bad = random.logistic(size=ROWS) < age + home / 4 - 0.5
    loans = pd.DataFrame({"status": np.where(bad, "bad", "good"), "home": np.array(HOMES)[home], "age": age})
    return loans.set_axis(loans.index + seed * ROWS)


def write(folder, loans, statuses, homes):
    folder.mkdir(parents=True)
    loans.to_csv(folder / "loans.csv", index_label="key")
    levels = {"status": statuses, "home": homes}
    columns = [
        {"name": name, "kind": "text", "levels": levels[name]} if name in levels else {"name": name, "kind": "number"}
        for name in loans
    ]
    (folder / "loans.schema.json").write_text(json.dumps({"columns": columns}))


@pytest.fixture(scope="module")
def republished(tmp_path_factory):
    """Fits, and then publishes the same loans with other positions for every column, level and site's range."""
    folder, books = tmp_path_factory.mktemp("recorded"), {"north": book(1), "south": book(2)}
    for site, loans in books.items():
        write(folder / "data" / site, loans, ["bad", "good"], HOMES)
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        client = larkspur.connect(cluster.folder)

        def fit(label, where=None, **options):
            return LogisticRegression(client=client, **options).fit("loans", label, ["home", "age"], where=where)

        fits = {
            "one-hot": fit("status", min_frequency=0.05),
            "evidence": fit('status == "bad"', encoding={"home": "woe"}),
            "cohort": fit('"bad" != status', where=f"home not in {tuple(HOMES[4:])}"),
            "site": fit("status", where='site("south")', min_frequency=0.05),
        }
        books["south"].index -= 2 * ROWS
        for site, loans in books.items():
            moved = loans[["age", "home", "status"]]
            write(folder / "later" / site, moved, ["arrears", "good", "bad"], ["new", *HOMES[::-1]])
            cluster.command("publish", site, folder / "later" / site, "--allow-dropped-rows")
        yield client, fits


@pytest.mark.parametrize("name", ["one-hot", "evidence", "cohort", "site"])
def test_a_recorded_script_fits_the_same_model(republished, name):
    client, fits = republished
    recorded = fits[name].result_
    again = client.run(recorded.script, recorded.args)
    assert again.versions != recorded.versions
    np.testing.assert_allclose(again["coefficients"], recorded["coefficients"], rtol=1e-8)


def test_a_level_that_is_gone_is_an_error(republished):
    client, fits = republished
    recorded = fits["evidence"].result_
    levels = [level_id(name) for name in ("rare 2", "rare 3")]
    model = re.sub(r"\d\.\d+E\d+", lambda n: str(levels[1]) if float(n[0]) == levels[0] else n[0], recorded.args["model"])
    with pytest.raises(errors.ScriptError, match="column 1: lacks a level of the model"):
        client.run(recorded.script, recorded.args | {"model": model.partition(";")[2]})


def test_arithmetic_on_text_is_refused_before_it_runs(republished):
    with pytest.raises(errors.ScriptError, match="columns 'home', 'status' are text") as refusal:
        republished[0].explain('X = read("loans")\nwrite(t(X) %*% X, "products")')
    assert refusal.value.line == 2
