"""Random fits under an open policy and under the library's, before and after an append, against the pooled rows.

The reference prepares the columns itself. From a model it takes only what the caller leaves open: the bins of weights
of evidence, and the estimate of a median, which must be the same under both policies.
"""

from dataclasses import dataclass

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import GLM, PCA, LogisticRegression, Ridge, errors
from sklearn import linear_model

from .books import ANY_SCRIPT, LIBRARY, cluster_of, write

ROWS, NEW, DRAWS = 10000, 3000, 20
NUMBERS = ["debt", "log(income)", "bonus", "fee", "arrears", "months", "price / loan", "loan / price"]


def _loans():
    random, rows = np.random.default_rng(2250), ROWS + NEW
    price = random.integers(20, 400, rows) * 500
    loans = pd.DataFrame(
        {
            "term": random.choice(["long", "short"], rows),
            "debt": random.gamma(3, 1, rows),
            "income": random.lognormal(10, 0.4, rows).round(),
            "bonus": np.where(random.random(rows) < 0.3, np.nan, random.gamma(2, 1, rows)),
            "fee": np.where(random.random(rows) < 0.5, 1, random.uniform(0, 2, rows)),
            "arrears": random.choice([0.0, 1, 2], rows, p=[0.6, 0.2, 0.2]),
            "months": random.uniform(10, 40, rows) + 20 * (np.arange(rows) >= ROWS // 2),
            "price": price / 1000,
            "loan": price * random.choice([60, 70, 80, 95], rows) // 100 / 1000,
            "home": random.choice(["flat", "house", "trailer"], rows, p=[0.3, 0.5, 0.2]),
            "grade": random.integers(1, 4, rows),
        }
    )
    risk = loans.debt / 4 + loans.arrears / 2 + (loans.home == "trailer") - 1.5
    loans = loans.assign(bad=1 * (random.logistic(size=rows) < risk), claims=random.poisson(np.exp(risk / 3)))
    # The north has three gaps in some columns, and the new rows have one trailer.
    loans.loc[:2, ["fee", "arrears", "months", "term"]] = [np.nan, np.nan, np.nan, "short"]
    loans.loc[(loans.index > ROWS) & (loans.home == "trailer"), "home"] = "flat"
    loans.loc[ROWS, "home"] = "trailer"
    return loans


LOANS = _loans()


@dataclass
class Fit:
    kind: str
    encoding: dict
    impute: str
    where: str | None

    @staticmethod
    def drawn(random):
        kind = random.choice(["logit", "logit", "probit", "poisson", "ridge", "pca"])
        encoding = {}
        for name in map(str, random.choice([*NUMBERS, "home", "grade"], 2, replace=False)):
            by_evidence = kind in ("logit", "probit") and random.random() < 0.5
            encoding[name] = "woe" if by_evidence else "auto" if name in NUMBERS else "onehot"
        return Fit(kind, encoding, str(random.choice(["auto", "median"])), random.choice([None, 'term == "long"']))

    def at_sites(self, client):
        model, label = {
            "logit": (LogisticRegression(penalty=None), "bad"),
            "probit": (GLM("binomial", "probit"), "bad"),
            "poisson": (GLM("poisson"), "claims"),
            "ridge": (Ridge(30), "claims"),
            "pca": (PCA(1), None),
        }[self.kind]
        model.set_params(client=client, encoding=self.encoding, impute=self.impute)
        return model.fit("loans", label, list(self.encoding), where=self.where)

    def features(self, encoder, rows):
        name = encoder.variable.name
        values = rows.eval(name)
        if self.encoding[name] == "onehot":
            return pd.get_dummies(values, drop_first=True)
        if self.encoding[name] == "woe":
            codes = values.replace({level: code for code, level in encoder.variable.levels.items()}).to_numpy(float)
            bins = np.argmax([part.holds(codes) for part in encoder.bins], axis=0)
            shares = pd.crosstab(bins, rows.bad.to_numpy(), normalize="columns")
            return np.log(shares[0] / shares[1]).to_numpy()[bins]
        if self.impute == "auto" and not 0 < values.isna().sum() < 50:
            return values.fillna(values.mean())
        is_median = values.quantile(0.48) <= encoder.fill <= values.quantile(0.52)
        is_certified = self.impute == "auto" and values.quantile(0.1) <= encoder.fill <= values.quantile(0.9)
        assert values.notna().all() or is_median or is_certified, self
        return values.fillna(encoder.fill)

    def check(self, model, rows):
        rows = rows.query(self.where) if self.where else rows
        assert list(model.transforms_) == list(self.encoding), self
        X = np.column_stack([self.features(encoder, rows) for encoder in model._encoders]).astype(float)
        if self.kind == "pca":
            expected = np.linalg.eigvalsh(np.corrcoef(X.T))[-1:] / X.shape[1]
        elif self.kind == "ridge":
            expected = figures(linear_model.Ridge(30).fit(X, rows.claims))
        else:
            method, y = {"logit": (sm.Logit, "bad"), "probit": (sm.Probit, "bad"), "poisson": (sm.Poisson, "claims")}[self.kind]
            expected = method(rows[y].to_numpy(), sm.add_constant(X, prepend=False)).fit(tol=1e-13, disp=False).params
        self.assert_same(figures(model), expected)

    def assert_same(self, found, expected):
        assert found.shape == expected.shape and np.linalg.norm(found - expected) <= 1e-9 * np.linalg.norm(expected), self


def figures(model):
    return model.explained_variance_ratio_ if isinstance(model, PCA) else np.append(model.coef_, model.intercept_)


@pytest.mark.filterwarnings("ignore:bins were merged")
def test_a_fit_is_the_pooled_one_or_is_refused_by_name(tmp_path):
    books, random, refused = {"north": LOANS[: ROWS // 2], "south": LOANS[ROWS // 2 : ROWS]}, np.random.default_rng(50), []
    with cluster_of(tmp_path / "open", books, ANY_SCRIPT) as free, cluster_of(tmp_path / "safe", books, LIBRARY) as safe:
        for rows in LOANS[:ROWS], LOANS:
            for cluster in (free, safe) if len(rows) > ROWS else ():
                cluster.command("publish", "--append", "south", write(tmp_path / "new", rows[ROWS:]))
            for fit in (Fit.drawn(random) for _ in range(DRAWS)):
                try:
                    fit.check(unguarded := fit.at_sites(larkspur.connect(free.folder)), rows)
                    guarded = fit.at_sites(larkspur.connect(safe.folder))
                except errors.TooFewRows as error:
                    # The library names a column, and a site's gate names its rule.
                    assert error.refusal or any(f"'{name}'" in error.message for name in fit.encoding), fit
                    refused.append(error.message)
                    continue
                fit.check(guarded, rows)
                fills = [[getattr(encoder, "fill", 0) for encoder in model._encoders] for model in (guarded, unguarded)]
                # By default a few gaps take the certified fill, which `check` has found to be typical.
                has_other_fill = fit.impute == "auto" and not np.allclose(*fills, rtol=1e-9, equal_nan=True)
                if "woe" not in fit.encoding.values() and not has_other_fill:
                    fit.assert_same(figures(guarded), figures(unguarded))
    print(f"{len(refused)} of {2 * DRAWS} fits were refused:", *refused, sep="\n")
    assert len(refused) < DRAWS
