"""Every built-in, with each optional parameter, gives what SystemDS gives, on missing values too.

All the calls share one script, so that SystemDS starts once. Where it has no such function, or docs/language.md lists a
difference, the reference is written here.
"""

import math
import re

import numpy as np
import pytest

from ...harness import systemds
from ...harness.command import ROOT
from .. import expect
from ..small_tables import POINTS, ROWS, TARGET

# A, M and v are central, and X, G, code and w stay at the sites. M and G have missing cells.
SETUP = """
X = read("points")
X = X[, 1:3]
y = read("target")
G = ifelse(X > 2, matrix(NaN, rows=nrow(X), cols=3), X)
code = 1 + (X[, 1] > 1) + (X[, 2] > 1)
w = abs(y) + 1
coin = 1 + (sin(100 * y) > 0)
A = matrix("0.5 -0.25 0.75 0 0.125 -0.625 0.875 0.375 0.25", rows=3, cols=3)
M = matrix("NaN 0.25 0.75 0.5 NaN -0.625 0.875 0.375 0.125", rows=3, cols=3)
S = matrix("4 1 0 1 3 1 0 1 2", rows=3, cols=3)
v = matrix("3 1 4 1.5 9 2.5", rows=6, cols=1)
k = matrix("1 2 1 2 3 3", rows=6, cols=1)
L = list(a=1, b=2, c=3)
[ev, evec] = eigen(S)
[U, D, V] = svd(X)
[Z, centres, spreads] = scale(X, TRUE, TRUE)
[Zc, centres2, spreads2] = scale(X=X, center=FALSE, scale=TRUE)
[Zm, centres3, spreads3] = scale(M, TRUE, TRUE)
[Zm2, centres4, spreads4] = scale(M, TRUE, FALSE)
[N, lows, highs] = normalize(A)
[Nm, lows2, highs2] = normalize(M)
[scores, components, pc, ps] = pca(X=X, K=2)
[scores2, components2, pc2, ps2] = pca(X=X, K=2, center=TRUE, scale=FALSE, onlyComponents=TRUE)
[counts, shares] = confusionMatrix(code, coin)
B = lmDS(X=X, y=y, icpt=1, reg=2, verbose=FALSE)
turns = 0
for (j in 4.5:7) { turns = turns + j }
"""

CELLS = "abs sign sqrt exp log sigmoid floor ceil ceiling sin cos tan asin acos atan sinh cosh tanh"
TESTS = "is.na is.nan is.infinite isNA isNaN isInf"
EACH_ROW = "rowSums rowMeans rowVars rowSds rowProds rowMins rowMaxs rowIndexMin rowIndexMax"
REDUCTIONS = "sum mean avg var sd colSums colMeans colVars colSds"
CENTRAL_REDUCTIONS = "min max prod colMins colMaxs colProds cumsum cumprod cummin cummax rev t nrow ncol length trace diag"
LIKE_SYSTEMDS = [
    *(f"{name}({x})" for name in f"{CELLS} {TESTS} {EACH_ROW} {REDUCTIONS} {CENTRAL_REDUCTIONS}".split() for x in "AM"),
    *(f"{name}({x})" for name in REDUCTIONS.split() for x in "XG"),
    *(f"mean({name}(X))" for name in EACH_ROW.split()),
    *(f'aggregate(target=y, groups=code, fn="{fn}"{more})'
      for fn in ("sum", "mean", "variance") for more in ("", ", ngroups=3", ", weights=w", ", weights=w / 5000")
      if (fn, more) != ("variance", ", weights=w / 5000")),  # Below a total of 1, SystemDS gives a negative variance.
    'aggregate(target=y, groups=code, fn="count")',
    *(f'aggregate(target=v, groups=k, fn="{fn}")' for fn in ("min", "max")),
    *(f"{name}(target=A, diag={diag}, values={values})"
      for name in ("lower.tri", "upper.tri") for diag in ("TRUE", "FALSE") for values in ("TRUE", "FALSE")),
    *(f"p{family}(target=1.3, {given}{tail})"
      for family, given in [("norm", "mean=1, sd=2"), ("t", "df=4"), ("chisq", "df=3"), ("f", "df1=3, df2=7"), ("exp", "rate=2")]
      for tail in ("", ", lower.tail=FALSE")),
    *"""
    colSums(is.na(G)); mean(rowIndexMax(G)); mean(rowIndexMin(G)); round(A * 3); log(v, 2); xor(A > 0, S > 1)
    ifelse(is.na(M), A, M); ifelse(TRUE, 5, A); replace(target=M, pattern=NaN, replacement=7); ppred(M, 0.25, ">")
    colSums(replace(target=G, pattern=NaN, replacement=0)); outer(v, t(k), "<"); min(A, S, 0.3); max(M, A)
    pmin(A, S); pmax(A, 0.3); as.double(contains(target=M, pattern=NaN))
    as.double(contains(target=A, pattern=7))
    cbind(A, M, S); rbind(A, M); append(A, S); as.matrix(L["a":"b"]); length(as.list(list(L)))
    nrow(removeEmpty(target=X, margin="rows", select=y > 0)); removeEmpty(target=M, margin="cols", select=t(k[1:3, ] == 1))
    removeEmpty(target=A * 0, margin="rows"); nrow(removeEmpty(target=A * 0, margin="rows", empty.return=FALSE))
    table(code, coin, 3, 2); table(code, coin, w, 3, 2); ctable(k, rev(k)); table(k, rev(k), v)
    table(k, rev(k), 2, 2); colSums(toOneHot(code, 3)); aggregate(target=X, groups=code, fn="count", ngroups=3)
    aggregate(target=M, groups=k[1:3, ], fn="sum", ngroups=2); table(M[, 2] + 2, k[1:3, ]); cov(X[, 1], y); cov(X[, 1], y, w); cor(X)
    moment(y, 3); centralMoment(y, 2); skewness(y); mse(X=X[, 1], Y=y); rmse(X=X[, 1], Y=y); mae(X=X[, 1], Y=y)
    t(y) %*% Z; t(y) %*% Zc; scaleApply(A, centres, spreads); N; normalizeApply(S, lows, highs); abs(components)
    abs(components2); abs(pcaTransform(A, components, pc, ps)); pcaInverse(A[, 1:2], S[, 1:2], pc, ps); counts; shares
    B; lm(X=X, y=y, icpt=2, reg=1, verbose=FALSE); lmCG(X=X, y=y, icpt=0, reg=1, tol=1e-14, maxi=50, verbose=FALSE)
    lmPredict(X=A, B=B, ytest=v[1:3, ], icpt=1, verbose=FALSE); matrix(v, rows=2, cols=3, byrow=FALSE)
    matrix(v, rows=2, cols=3); matrix(1, rows=0.29 * 100, cols=1); seq(0.1, 0.6, 0.1); seq(0, 0.3, 0.1); seq(0.6, 0.5, -0.05)
    seq(3, 0.5); seq(1, sum(y > 1e9)); turns; rand(rows=2, cols=2, min=3, max=3); Rand(rows=2, cols=2, sparsity=0, seed=1)
    solve(S, A[, 1]); inv(S); inverse(A); cholesky(S); det(S); ev; abs(evec[, 3]); D; median(v); quantile(v, 0.3)
    order(target=A, by=2); order(target=A, by=1, decreasing=TRUE); order(target=v, by=1, index.return=TRUE)
    cdf(target=1.3, dist="normal"); icdf(target=0.3, dist="exp", rate=2); qnorm(target=0.3, mean=1, sd=2)
    qexp(target=0.3, rate=2); as.scalar(A[2, 2]); castAsScalar(A[1, 3]); as.double("2.5"); as.integer(-2.7)
    as.double(as.logical(2))
    mean(rowSums(is.na(G))); mean(is.na(rowMeans(G))); mean(is.na(rowVars(G))); mean(is.na(rowSds(G)))
    mean(is.na(rowProds(G))); mean(is.na(rowMins(G))); mean(is.na(rowMaxs(G)))
    colSums(replace(target=sign(G), pattern=NaN, replacement=7))
    colSums(replace(target=sigmoid(G), pattern=NaN, replacement=7))
    colSums(replace(target=floor(G), pattern=NaN, replacement=7))
    colSums(replace(target=round(X), pattern=NaN, replacement=7))
    colSums(replace(target=max(G, 0), pattern=NaN, replacement=7))
    colSums(replace(target=G ^ 0, pattern=NaN, replacement=7))
    colSums(replace(target=abs(G) %% 0.5, pattern=NaN, replacement=7)); colSums(G > 0); colSums(G != 0.5); colSums(!G)
    colSums(G & (X > 0)); colSums(xor(G, X > 0)); colSums(ifelse(G, 1, 2)); (!M); (M & S); (M | A); xor(M, S)
    ifelse(M, A, S); (M == M); M ^ 0; 1 ^ M; M %*% (S + 1); min(M, 0.3); pmin(M, A); pmax(M, A); log(M, 2); log(v, 0.5)
    outer(M[, 1], t(v), "+"); outer(M[, 1], t(v), ">="); outer(v, t(M[, 1]), "!="); outer(v, t(M[, 1]), "<")
    outer(M[, 1], t(v), "max"); replace(target=M, pattern=0.25, replacement=NaN)
    replace(target=A, pattern=0, replacement=5); replace(target=1 / A, pattern=Inf, replacement=5)
    as.double(contains(target=G, pattern=NaN)); as.double(contains(target=A, pattern=0))
    as.double(contains(target=code, pattern=3)); nrow(removeEmpty(target=X, margin="rows", select=G[, 1]))
    removeEmpty(target=M * (S > 1), margin="rows"); removeEmpty(target=cbind(A, A * 0), margin="cols")
    removeEmpty(target=A, margin="rows", select=M[, 1]); removeEmpty(target=A * 0, margin="cols")
    ncol(removeEmpty(target=A * 0, margin="cols", empty.return=FALSE))
    removeEmpty(target=A, margin="rows", select=k[1:3, ] > 7); cov(G[, 1], y); cov(v, k); cov(v, k, rev(v)); cor(G)
    cor(M); cor(cbind(v, k)); moment(G[, 1], 2); moment(v, 4); skewness(v); skewness(G[, 1]); mse(X=M[, 1], Y=A[, 1])
    mse(X=A, Y=S); mae(X=A, Y=S); rmse(X=A, Y=S); quantile(v, 0.5); quantile(v, 0); quantile(v, 1)
    quantile(v, v[1:3, ] / 5); quantile(v, matrix("0.5 0.25", rows=2, cols=1)); median(v[1:5, ]); median(k)
    order(target=cbind(k, v), by=1, decreasing=TRUE)
    order(target=cbind(k, v), by=1, decreasing=TRUE, index.return=TRUE)
    order(target=cbind(k, -v), by=matrix("1 2", rows=1, cols=2)); order(target=v); table(k, rev(k), 2); table(k, 1)
    table(k, 1, v); table(k, rev(k), 0.5, 4, 4); table(seq(1, 6), k); table(seq(1, 6), k, 6, 2); table(code, 1, 3, 1)
    table(replace(target=code, pattern=3, replacement=NaN), coin, 3, 2); table(v, k); toOneHot(k, 4)
    aggregate(target=G[, 1], groups=coin, fn="sum", ngroups=2)
    aggregate(target=G[, 1], groups=coin, fn="mean", ngroups=2)
    aggregate(target=G[, 1], groups=coin, fn="count", ngroups=2)
    aggregate(target=G[, 1], groups=coin, fn="variance", ngroups=2)
    aggregate(target=X, groups=coin, fn="mean", ngroups=2); aggregate(target=X, groups=coin, fn="variance", ngroups=2)
    aggregate(target=v, groups=k, fn="mean", ngroups=4); aggregate(target=v, groups=k, fn="variance", ngroups=4)
    aggregate(target=v, groups=k, fn="min", ngroups=4); aggregate(target=v, groups=k, fn="max", ngroups=4)
    aggregate(target=v, groups=k, fn="sum", ngroups=2); aggregate(target=v, groups=v, fn="sum")
    aggregate(target=v, groups=v, fn="variance"); aggregate(target=M[, 1], groups=k[1:3, ], fn="max")
    aggregate(target=M[, 1], groups=k[1:3, ], fn="min"); aggregate(target=v, groups=k, fn="sum", weights=k - 1)
    lower.tri(target=M, diag=TRUE, values=TRUE); lower.tri(target=M); upper.tri(target=M, diag=TRUE); diag(M[, 1])
    var(v[1, ]); colVars(t(v)); rowVars(v); rowSds(v); cumsum(t(v)); scaleApply(M, centres, spreads)
    normalizeApply(M, lows, highs); lmDS(X=X, y=y, verbose=FALSE); lmDS(X=X, y=y, icpt=2, reg=100, verbose=FALSE)
    lmCG(X=X, y=y, icpt=1, reg=100, tol=1e-14, maxi=2, verbose=FALSE)
    lmCG(X=X, y=y, icpt=2, reg=100, tol=1e-14, maxi=2, verbose=FALSE); lmCG(X=X, y=y, tol=0.3, verbose=FALSE)
    lm(X=X, y=y, icpt=1, tol=0.3, maxi=1, verbose=FALSE); lmPredict(X=M, B=B, ytest=v[1:3, ], icpt=1, verbose=FALSE)
    lmPredict(X=A, B=B, ytest=v[1:3, ], icpt=0, verbose=FALSE)
    lmPredict(X=A, B=B[1:3, ], ytest=v[1:3, ], verbose=FALSE); matrix(M, rows=1, cols=9, byrow=FALSE)
    matrix(NaN, rows=2, cols=2); seq(5, 1, -2); seq(1, 1)
    rand(rows=2, cols=2, min=3, max=3, pdf="uniform", sparsity=1, seed=3)
    cdf(target=1.3, dist="f", df1=3, df2=7, lower.tail=FALSE); cdf(target=1.3, dist="normal", mean=1, sd=2)
    cdf(target=1.3, dist="chisq", df=2); cdf(target=1.3, dist="t", df=2); cdf(target=1.3, dist="exp"); pexp(target=-1)
    pnorm(target=NaN); pchisq(target=-1, df=2); qnorm(target=0); icdf(target=0.3, dist="normal", mean=1, sd=2)
    as.double(as.logical(NaN)); as.double(TRUE); round(matrix("0.5 1.5 2.5 -0.5 -1.5 -2.5", rows=1, cols=6))
    append(M, A); rev(t(v)); rowIndexMax(matrix(NaN, rows=2, cols=2)); rowIndexMin(S * 0); rowIndexMax(-abs(A))
    colMins(cbind(code, coin)); colMaxs(cbind(code, coin)); min(code)
    max(replace(target=code, pattern=2, replacement=NaN))
    mean(is.na(rowSums(G))); Zm; Zm2; Nm
    """.replace("\n", ";").split(";"),
]
LIKE_SYSTEMDS = [call.strip() for call in LIKE_SYSTEMDS if call.strip() not in ("", "colProds(M)")]

# SystemDS finds its quantiles only to 1e-9 or so, rounds a weighted count, takes colProds of a NaN for 0, and lacks the rest.
BY_FORMULA = {
    "qt(0.3, 1)": math.tan(math.pi * -0.2),
    "qt(0.01, 2, lower.tail=FALSE)": 0.98 / math.sqrt(2 * 0.01 * 0.99),
    "qchisq(0.3, 2)": -2 * math.log(0.7),
    "qf(0.3, 2, 1e9)": 5e8 * math.expm1(-math.log(0.7) / 5e8),
    "pf(3, 2, 2e9, lower.tail=FALSE)": math.exp(-1e9 * math.log1p(3e-9)),
    "median(M[, 1])": math.nan,
    "mean(y, w)": np.average(TARGET, weights=abs(TARGET) + 1),
    "colProds(M)": [math.nan, math.nan, 0.75 * -0.625 * 0.125],
    'aggregate(target=v, groups=k, fn="count", weights=v)': [[7], [2.5], [11.5]],
    "order(target=M, by=1, index.return=TRUE)": [[2], [3], [1]],
    "order(target=M, by=2, decreasing=TRUE, index.return=TRUE)": [[2], [3], [1]],
    'aggregate(target=A[, 1], groups=M[, 1] + 2, fn="sum")': [[0], [0.875]],
    "qnorm(0.5, 1, 2, lower.tail=FALSE)": 1,
    "qexp(0.3, 2, lower.tail=FALSE)": -math.log(0.3) / 2,
    "qchisq(0.3, 2, lower.tail=FALSE)": -2 * math.log(0.3),
    "qf(0.3, 2, 2, lower.tail=FALSE)": 0.7 / 0.3,
    'icdf(target=0.3, dist="exp", lower.tail=FALSE)': -math.log(0.3),
    "pcaTransform(t(k[1:3, ]), S)": [6, 8, 4],
    "pcaInverse(t(k[1:3, ]), S)": [6, 8, 4],
    "as.boolean(0)": 0,
    "softmax(t(k[1:2, ]))": [1 / (1 + math.e), math.e / (1 + math.e)],
    "ifRefused(max(y), -1)": -1,
    "sum(fold(3, 1, X) <= 3)": ROWS,
    "length(colnames(X)) + length(rownames(colSums(X))) + length(levels(y))": 3,
    "time()": 0,
}
# These give no number. The language's own cases test them.
EFFECTS = {"read", "write", "print", "toString", "stop", "assert"}
# SystemDS has no text in a matrix. LevelCodesTest holds this to the comparisons that it stands for.
ON_TEXT = {"is.element"}
# Nor has it these, which the tests of the language module and test_joined_logit.py cover.
FOR_THE_LIBRARY = {"is.code", "setNames", "fitLogit"}
MISSING = -777


def script_of(calls) -> str:
    """An output may not hold NaN or an infinity, so numbers stand for them."""
    lines = [SETUP]
    for at, call in enumerate(calls):
        lines.append(f"r{at} = 1.0 * {call}")
        lines.append(f"r{at} = ifelse(r{at} != r{at}, {MISSING}, r{at})")
        lines.append(f'r{at} = max(r{at}, {MISSING - 1})\nwrite(r{at}, "r{at}")')
    return "\n".join(lines)


def differences(calls, outputs, references) -> dict:
    pairs = {call: (outputs[f"r{at}"], references[f"r{at}"]) for at, call in enumerate(calls)}
    return {
        call: (ours.tolist(), theirs.tolist())
        for call, (ours, theirs) in pairs.items()
        if ours.shape != theirs.shape or not np.allclose(ours, theirs, rtol=1e-9, atol=1e-13)
    }


@pytest.mark.skipif(not systemds.java_17(), reason="SystemDS needs Java 17: set JAVA_17_HOME")
def test_the_built_ins_give_what_systemds_gives(small):
    script = script_of(LIKE_SYSTEMDS)
    outputs = expect.completes(small.run(script, {})).outputs
    references = systemds.run_pooled(script, {"unused": 0}, {"points": POINTS, "target": TARGET}, rewrites=False)
    assert differences(LIKE_SYSTEMDS, outputs, references) == {}


def test_the_others_give_what_their_formulas_give(small):
    outputs = expect.completes(small.run(script_of(BY_FORMULA), {})).outputs
    references = {f"r{at}": np.nan_to_num(np.atleast_2d(value), nan=MISSING) for at, value in enumerate(BY_FORMULA.values())}
    assert differences(BY_FORMULA, outputs, references) == {}


def test_every_function_in_the_guide_is_compared():
    guide = (ROOT / "docs" / "language.md").read_text()
    tables = guide[guide.index("## Functions") : guide.index("## Where it differs")]
    listed = {name for row in tables.splitlines() if row.startswith("|") for name in re.findall(r"`([\w.]+)`", row)}
    called = set(re.findall(r"([\w.]+)\(", script_of([*LIKE_SYSTEMDS, *BY_FORMULA])))
    assert listed - called - EFFECTS - ON_TEXT - FOR_THE_LIBRARY - {"fn"} == set()
