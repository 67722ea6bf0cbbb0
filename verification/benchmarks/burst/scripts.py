"""Writes each job as its analyst would."""

from .jobs import DENSE_COLUMNS, MOST_NEWTON_STEPS, NEWTON_CONVERGED, WINSORISED_DEVIATIONS
from .jobs import Design, Job, LineSearch, Logistic, Newton, Pca, Ridge, Style

CONVERGED = 1e-13
MOST_CG_ITERATIONS = 1000
MATRIX = "Matrix[Double]"

CLEANING = [
    f"features = loans[, 1:{DENSE_COLUMNS}]",
    "missing = is.nan(features)",
    "features = replace(target = features, pattern = NaN, replacement = 0)",
    "means = colSums(features) / (nrow(features) - colSums(missing))",
    "features = features + missing * means",
    f"reach = {WINSORISED_DEVIATIONS} * colSds(features)",
    "features = min(max(features, means - reach), means + reach)",
]


def submission(job: Job) -> tuple[str, dict]:
    """The script and its arguments."""
    match job:
        case Ridge():
            args = {"Y": "margins", "reg": job.reg, "beta": "beta"}
            lines = _program(job, ["reg"], ["beta"], _ridge(job))
        case Pca():
            args = {"components": "components", "variances": "variances"}
            lines = _program(job, [], ["components", "variances"], _pca(job))
        case Logistic():
            parameters = {
                name: getattr(job, name) for name in ("step", "reg", "decay", "momentum") if getattr(job, name)
            }
            outputs = ["beta", "losses"] if job.monitored else ["beta"]
            args = {"Y": "defaults", **parameters, **{name: name for name in outputs}}
            lines = _program(job, list(parameters), outputs, _logistic(job))
        case LineSearch():
            parameters = {name: getattr(job, name) for name in ("step", "shrink", "share", "reg")}
            args = {"Y": "defaults", **parameters, "beta": "beta"}
            lines = _program(job, list(parameters), ["beta"], _line_search(job))
        case Newton():
            args = {"Y": "defaults", "reg": job.reg, "beta": "beta"}
            lines = _program(job, ["reg"], ["beta"], _newton(job))
    return "\n".join(lines) + "\n", {"X": "loans", **args}


def _program(job: Job, parameters: list[str], outputs: list[str], body: list[str]) -> list[str]:
    labelled = not isinstance(job, Pca)
    setup = [f"{name} = ${name}" for name in parameters] + _design(job.design, labelled)
    if job.style.function:
        matrices = ["X"] + ["y"] * labelled + ["inside"] * _masked(job.design)
        scalars = ["n", *parameters]
        inputs = ", ".join([f"{MATRIX} {name}" for name in matrices] + [f"Double {name}" for name in scalars])
        returns = ", ".join(f"{MATRIX} {name}" for name in outputs)
        setup = _block(f"fit = function({inputs}) return ({returns})", body) + setup
        results = outputs[0] if len(outputs) == 1 else f"[{', '.join(outputs)}]"
        body = [f"{results} = fit({', '.join(matrices + scalars)})"]
    return setup + body + [f"write({name}, ${name})" for name in outputs]


def _masked(design: Design) -> bool:
    """Whether X keeps a row, zeroed or not, for the loans outside the cohort."""
    return bool(design.cohort.conditions) and design.selection != "removeEmpty"


def _weighted(design: Design, rows: str) -> str:
    return f"({rows} * inside)" if _masked(design) and design.selection == "weights" else rows


def _prepared(design: Design) -> list[str]:
    if not (preparation := design.preparation):
        return []
    lines = ["X = replace(target = X, pattern = NaN, replacement = 0)"]
    if preparation.tail == "log":
        lines.append("X = log(1 + X)")
    else:
        caps = " ".join(f"{preparation.caps[column]:.10g}" for column in design.columns)
        lines += [f'caps = matrix("{caps}", rows = 1, cols = ncol(X))', "X = min(X, caps)"]
    if preparation.fill == "mean":
        means = ["means = colSums(X) / (nrow(X) - colSums(gaps))", "X = X + gaps * means"]
        lines = ["gaps = is.nan(X)", *lines, *means]
    return lines


def _design(design: Design, labelled: bool) -> list[str]:
    """Defines X, n, and where they apply y and inside."""
    parts = [f"{'features' if design.cleaned else 'loans'}[, {first}:{last}]" for first, last in design.ranges]
    lines = ["loans = read($X)"] + CLEANING * design.cleaned
    lines.append(f"X = {parts[0]}" if len(parts) == 1 else f"X = cbind({', '.join(parts)})")
    lines += _prepared(design) + ["y = read($Y)"] * labelled
    tall = ["X"] + ["y"] * labelled
    masked = _masked(design)
    if design.cohort.conditions:
        lines.append(f"inside = {design.cohort.dml()}")
        if not masked:
            lines += [f'{name} = removeEmpty(target = {name}, margin = "rows", select = inside)' for name in tall]
    lines.append("n = sum(inside)" if masked else "n = nrow(X)")
    if design.standardized and masked:
        lines += ["X = X - (t(inside) %*% X) / n", "X = X / sqrt(colSums(X ^ 2 * inside) / (n - 1))"]
    elif design.standardized:
        lines.append("X = (X - colMeans(X)) / colSds(X)")
    if design.intercept:
        lines.append("X = cbind(X, matrix(1, rows = nrow(X), cols = 1))")
    if masked and design.selection == "zeroed":
        lines += [f"{name} = {name} * inside" for name in tall]
    return lines


def _back(job: Job, rows: str) -> str:
    """X' times a column of row length, over the cohort."""
    rows = _weighted(job.design, rows)
    return {"t(X)": f"t(X) %*% {rows}", "Xt": f"Xt %*% {rows}", "t(r)": f"t(t({rows}) %*% X)"}[job.style.product]


def _start(style: Style) -> list[str]:
    return ["Xt = t(X)"] * (style.product == "Xt") + ["beta = matrix(0, rows = ncol(X), cols = 1)"]


def _block(head: str, body: list[str]) -> list[str]:
    return [head + " {", *("  " + line for line in body), "}"]


def _ridge(job: Ridge) -> list[str]:
    lines = _start(job.style) + ["penalty = reg * n", f"r = {_back(job, 'y')}", "p = r", "rr = sum(r * r)"]
    lines.append(f"target = rr * {CONVERGED} ^ 2")
    if job.style.carried:
        lines.append("residual = y")
        step = [
            "q = X %*% p",
            f"alpha = rr / (sum({_weighted(job.design, 'q ^ 2')}) + penalty * sum(p ^ 2))",
            "beta = beta + alpha * p",
            "residual = residual - alpha * q",
            f"r = {_back(job, 'residual')} - penalty * beta",
        ]
    else:
        step = [
            f"q = {_back(job, '(X %*% p)')} + penalty * p",
            "alpha = rr / as.scalar(t(p) %*% q)" if job.style.function else "alpha = rr / sum(p * q)",
            "beta = beta + alpha * p",
            "r = r - alpha * q",
        ]
    step += ["previous = rr", "rr = sum(r * r)", "p = r + (rr / previous) * p"]
    if job.style.loop == "for":
        return lines + _block(f"for (i in 1:{MOST_CG_ITERATIONS})", _block("if (rr > target)", step))
    return lines + ["i = 0"] + _block(f"while (i < {MOST_CG_ITERATIONS} & rr > target)", step + ["i = i + 1"])


def _pca(job: Pca) -> list[str]:
    design, masked = job.design, _masked(job.design)
    lines = [f"centre = colSums({_weighted(design, 'X')}) / n" if masked else "centre = colMeans(X)"]
    if job.centring == "rows":
        lines.append("X = (X - centre) * inside" if masked and design.selection == "zeroed" else "X = X - centre")
    lines += ["Xt = t(X)"] * (job.style.product == "Xt")
    correction = "" if job.centring == "rows" else ' - n * outer(t(centre), centre, "*")'
    lines += [f"C = ({_back(job, 'X')}{correction}) / (n - 1)", "d = ncol(C)", f"k = {job.k}"]
    return (
        lines
        + {
            "rev": [
                "[values, vectors] = eigen(C)",
                "variances = rev(values[(d - k + 1):d, ])",
                "components = t(rev(t(vectors[, (d - k + 1):d])))",
            ],
            "order": [
                "[values, vectors] = eigen(C)",
                "position = order(target = values, by = 1, decreasing = TRUE, index.return = TRUE)",
                "largestFirst = table(seq(1, d), position)",
                "values = largestFirst %*% values",
                "vectors = vectors %*% t(largestFirst)",
                "variances = values[1:k, ]",
                "components = vectors[, 1:k]",
            ],
            "svd": ["[U, S, V] = svd(C)", "values = diag(S)", "variances = values[1:k, ]", "components = V[, 1:k]"],
        }[job.decomposition]
    )


def _logistic(job: Logistic) -> list[str]:
    carried = job.style.carried
    lines = _start(job.style)
    lines += ["velocity = matrix(0, rows = ncol(X), cols = 1)"] * bool(job.momentum)
    lines += [f"losses = matrix(0, rows = {job.iterations}, cols = 1)"] * job.monitored
    lines += ["label = 2 * y - 1"] * job.signed_labels
    lines += ["score = X %*% beta"] * carried

    point = "ahead" if job.nesterov else "beta"
    step = ["ahead = beta + momentum * velocity"] * job.nesterov
    if carried:
        step.append("z = score + momentum * (X %*% velocity)" if job.nesterov else "z = score")
    else:
        step.append(f"z = X %*% {point}")
    if job.monitored:
        loss = "log(1 + exp(-label * z))" if job.signed_labels else "(log(1 + exp(z)) - y * z)"
        step.append(f"losses[i, 1] = sum({loss}{' * inside' * _masked(job.design)}) / n")
    step.append("miss = -label / (1 + exp(label * z))" if job.signed_labels else "miss = 1 / (1 + exp(-z)) - y")
    step.append(f"gradient = {_back(job, 'miss')} / n + reg * {point}")
    rate = "(step / (1 + decay * i))" if job.decay else "step"
    if job.momentum:
        step += [f"velocity = momentum * velocity - {rate} * gradient", "beta = beta + velocity"]
        step += ["score = score + X %*% velocity"] * carried
    else:
        step += [f"beta = beta - {rate} * gradient"] + [f"score = score - {rate} * (X %*% gradient)"] * carried

    if job.style.loop == "for":
        return lines + _block(f"for (i in 1:{job.iterations})", step)
    return lines + ["i = 1"] + _block(f"while (i <= {job.iterations})", step + ["i += 1"])


def _line_search(job: LineSearch) -> list[str]:
    carried, mask = job.style.carried, " * inside" * _masked(job.design)

    def objective(name: str, score: str, beta: str) -> list[str]:
        return [f"z = {score}", f"{name} = sum((log(1 + exp(z)) - y * z){mask}) / n + reg / 2 * sum(({beta}) ^ 2)"]

    trial = objective("trial", "score - rate * change" if carried else "X %*% (beta - rate * g)", "beta - rate * g")
    step = [f"miss = 1 / (1 + exp(-{'score' if carried else '(X %*% beta)'})) - y"]
    step += [f"g = {_back(job, 'miss')} / n + reg * beta", *["change = X %*% g"] * carried, "rate = step", *trial]
    step += _block("while (trial > current - share * rate * sum(g ^ 2))", ["rate = rate * shrink", *trial])
    step += ["beta = beta - rate * g", *["score = score - rate * change"] * carried, "current = trial"]
    lines = _start(job.style) + ["score = X %*% beta"] + objective("current", "score", "beta")
    if job.style.loop == "for":
        return lines + _block(f"for (i in 1:{job.iterations})", step)
    return lines + ["i = 1"] + _block(f"while (i <= {job.iterations})", step + ["i += 1"])


def _newton(job: Newton) -> list[str]:
    step = ["p = 1 / (1 + exp(-(X %*% beta)))", "w = p * (1 - p)", f"r = {_back(job, '(y - p)')} / n - reg * beta"]
    if job.solver == "solve":
        penalty = "diag(matrix(reg, rows = ncol(X), cols = 1))"
        step.append(f"update = solve({_back(job, '(X * w)')} / n + {penalty}, r)")
    else:
        turn = [f"q = {_back(job, '(w * (X %*% d))')} / n + reg * d", "alpha = rr / sum(d * q)"]
        turn += ["update = update + alpha * d", "r = r - alpha * q", "previous = rr", "rr = sum(r * r)"]
        turn += ["d = r + (rr / previous) * d", "i = i + 1"]
        step += ["update = 0 * beta", "d = r", "rr = sum(r * r)", "target = rr * 1e-20", "i = 0"]
        step += _block(f"while (i < {MOST_CG_ITERATIONS} & rr > target)", turn)
    step += ["beta = beta + update", "moved = max(abs(update))", "steps = steps + 1"]
    head = f"while (steps < {MOST_NEWTON_STEPS} & moved > {NEWTON_CONVERGED})"
    return _start(job.style) + ["moved = 1.0", "steps = 0"] + _block(head, step)
