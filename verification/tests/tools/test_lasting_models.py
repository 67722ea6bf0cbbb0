"""A model keeps its meaning through a copy, a pickle, a file, and the lenders' later publications."""

import copy
import pickle

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import PCA, LogisticRegression, Ridge
from numpy.testing import assert_allclose
from sklearn.base import clone

from .books import ANY_SCRIPT, cluster_of, write


def book(first, later=False):
    random = np.random.default_rng(first)
    loans = pd.DataFrame({"debt": random.normal(size=1500), "country": "NL", "count": random.integers(1, 9, 1500)})
    loans["months"] = random.choice([36, 60][: 1 + later], 1500)
    loans["channel"] = random.choice(["branch", "broker", "app"][: 2 + later], 1500)
    loans["town"] = random.choice(["Delft", "Gouda", "(other)", "Assen"][: 3 + later], 1500)
    loans["plan"] = random.choice(["fixed", "tracker" if later else "teaser"], 1500)
    risk = loans.debt + (loans.months == 60) + (loans.channel == "broker") - (loans.town == "Delft") - 1
    return loans.assign(bad=1 * (random.logistic(size=1500) < risk)).set_axis(range(first, first + 1500))


BOOKS = {"north": book(0), "south": book(10_000), "west": book(20_000)}
LATER = {site: pd.concat([loans, book(loans.index[-1] + 1, later=True)]) for site, loans in BOOKS.items()}
POOLED = pd.concat(LATER.values())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("lasting"), BOOKS, ANY_SCRIPT) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture(scope="module")
def earlier(cluster, client):
    """Models that were fitted before every lender published its later book."""
    models = {
        "logit": LogisticRegression(penalty=None, client=client).fit("loans", "bad", ["debt", "months"]),
        "ridge": Ridge(1e-9, client=client).fit("loans", "bad", ["debt", "months"]),
        "pca": PCA(1, standardize=False, client=client).fit("loans", columns=["debt", "months"]),
    }
    for name, columns, options, where in [
        ("new level", ["channel", "debt"], {}, None),
        ("test of a level", ['channel == "broker"'], {}, None),
        ("once rare", ["town"], {"encoding": "woe"}, None),
        ("once rare, and one unseen", ["town"], {"encoding": "woe"}, 'town != "Gouda"'),
        ("gone", ["plan"], {}, None),
        ("test of the rare", ['town == "(other)"'], {}, None),
    ]:
        models[name] = LogisticRegression(client=client, **options).fit("loans", "bad", columns, where=where)
    levels = {name: sorted(set(POOLED[name])) for name in ("country", "channel", "town")} | {"plan": ["fixed", "tracker"]}
    for site, loans in LATER.items():
        folder = write(cluster.folder.parent / "later" / site, loans.replace("teaser", "fixed"), levels)
        cluster.command("publish", site, folder)
    return models


def pickled(model):
    return pickle.loads(pickle.dumps(model))


@pytest.mark.parametrize("twin", [copy.copy, copy.deepcopy, pickled, lambda model: clone(pickled(pickled(model)))])
def test_a_copy_keeps_its_lenders(cluster, client, twin, monkeypatch):
    monkeypatch.setenv("LARKSPUR_DIR", str(cluster.folder))
    model = twin(LogisticRegression(client=client.without("west").without("south")))
    assert list(model.fit("loans", "bad", ["debt"]).result_.versions) == ["north"]


def test_a_pickle_has_no_token_and_takes_no_other_consortium(cluster, client, monkeypatch):
    saved = pickle.dumps(Ridge(client=client.only("north")))
    assert cluster.description["tokens"]["analyst-001"].encode() not in saved
    port = cluster.description["api"][0].rpartition(":")[2]
    monkeypatch.setenv("LARKSPUR_API", f"https://localhost:{port}")
    monkeypatch.setenv("LARKSPUR_TOKEN", "another")
    with pytest.raises(ValueError, match=r"client=consortium.only\('north'\)"):
        pickle.loads(saved).fit("loans", "bad", ["debt"])


def test_a_saved_model_keeps_its_lenders_unless_it_is_given_a_client(cluster, client, tmp_path, monkeypatch):
    monkeypatch.setenv("LARKSPUR_DIR", str(cluster.folder))
    Ridge(client=client.only("north")).fit("loans", "bad", ["debt"]).save(tmp_path / "model.json")
    rows = [larkspur.load(tmp_path / "model.json", given).validate("loans", "bad").rows for given in (None, client)]
    assert rows == [client.only("north").count("loans"), client.count("loans")]


def test_a_warning_moves_no_folds_iterations(client):
    def iterations(columns):
        found = larkspur.cross_validate(LogisticRegression(client=client), "loans", "bad", columns, cv=3)
        return [model.n_iter_.item() for model in found.estimators]

    with pytest.warns(UserWarning, match="left out"):
        warned = iterations(["debt", "country"])
    assert warned == iterations(["debt"]) and min(warned) > 1


def test_the_mean_of_a_column_named_count_leaves_the_bins_sizes(client):
    found = client.means("loans", "count", by="channel")
    assert found["count"].sum() == client.count("loans") and found["mean of count"].between(4, 5).all()


def test_a_recorded_fit_takes_a_column_that_has_begun_to_vary(client, earlier):
    again = {name: client.run(earlier[name].result_.script, earlier[name].result_.args) for name in ("logit", "ridge", "pca")}
    X = POOLED[["debt", "months"]]
    fits = {"logit": sm.Logit(POOLED.bad, X.assign(one=1)).fit(disp=False, tol=1e-13)}
    for name, fit in (fits | {"ridge": sm.OLS(POOLED.bad, X.assign(one=1)).fit()}).items():
        assert_allclose(again[name]["coefficients"][:, 0], fit.params, rtol=1e-9)
    assert again["pca"]["variances"].item() == pytest.approx(np.linalg.eigvalsh(X.cov())[-1], rel=1e-9)


@pytest.mark.parametrize("name", ["new level", "test of a level", "once rare", "once rare, and one unseen"])
def test_a_new_level_is_scored_at_the_sites_as_at_home(earlier, name):
    model, expired = earlier[name], copy.copy(earlier[name])
    del expired.in_job_
    at_home = model.predict_proba(POOLED)
    likelihood = np.log(at_home[np.arange(len(POOLED)), POOLED.bad]).sum()
    assert model.validate("loans", "bad").log_loss == pytest.approx(-likelihood / len(POOLED), rel=1e-9)
    assert expired.log_likelihood("loans", "bad") == pytest.approx(likelihood, rel=1e-9)
    mean = model.evaluate('write(mean(prediction), "mean")', "loans", "bad")["mean"].item()
    assert mean == pytest.approx(at_home[:, 1].mean(), rel=1e-9)


@pytest.mark.parametrize(("name", "said"), [("gone", "'plan' .* level 'teaser'"), ("test of the rare", "'town' .* 'Assen'")])
def test_a_level_that_no_longer_means_the_same_is_named(earlier, name, said):
    with pytest.raises(ValueError, match=said):
        earlier[name].validate("loans", "bad")
