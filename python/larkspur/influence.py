"""How far a model rests on any one lender."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _arguments, errors
from ._labels import table
from ._library import side_by_side
from ._linear_model import LinearModel
from ._selection import Columns
from ._snapshot import Snapshot, restarting
from .client import Client, connect
from .model_selection import measures_of, unfitted

ALL = "(none)"


@dataclass(frozen=True, repr=False)
class LenderInfluence:
    """Each table has a row for each lender that was left out, after one for "(none)".

    `measures` are those of each model on the rows of its fit. `refused` has the error behind each row that is NaN.
    """

    coefficients: Any
    measures: Any
    estimators: dict[str, Any]
    refused: dict[str, errors.LarkspurError]

    def __repr__(self) -> str:
        return f"{self.coefficients!r}\n{self.measures!r}"


@restarting
def leave_one_lender_out(
    model: LinearModel,
    X: str,
    y: str,
    columns: Columns = None,
    *,
    where: str | None = None,
    sample_weight: str | None = None,
    offset: str | None = None,
) -> LenderInfluence:
    """Bins, fits and validates a copy of the model on all the lenders, and then without each of them."""
    snapshot = Snapshot(unfitted(model).client or connect())
    client = snapshot.client
    selection = snapshot.select(X, where)
    holders = [selection.sites(variable) for variable in [selection.variable(y), *selection.variables(columns, but=[y], features=True)]]
    lenders = sorted(sorted(holders, key=len)[-1])
    if len(lenders) < 2 or selection.holdings != selection.dataset.federation_map:
        raise ValueError("these rows lie at one site, so none can be left out")
    estimators: dict[str, Any] = {}
    refused: dict[str, errors.LarkspurError] = {}

    def validated(name: str, others: Client) -> Any:
        own = unfitted(model).set_params(client=others)
        estimators[name] = own.fit(X, y, columns, where=where, sample_weight=sample_weight, offset=offset)
        return own.validate(X, y, where=where, sample_weight=sample_weight)

    def without(name: str) -> Any:
        try:
            return validated(name, client.without(name))
        except (errors.TooFewRows, errors.NumericallyUnstable, errors.ScriptError, errors.PolicyDenied) as error:
            refused[name] = error
            return None

    whole = validated(ALL, client)
    validations = [whole, *side_by_side(without, lenders)]
    snapshot._require_current(snapshot.catalog)
    for name, error in refused.items():
        _arguments.warn(f"there is no result without {name}: {error.message}")
    names = [ALL, *lenders]
    fitted = {name: estimators[name] for name in names if name in estimators}
    found = [_coefficients(fitted[name]) if name in fitted else {} for name in names]
    features = dict.fromkeys(feature for own in found for feature in own)
    coefficients = table({feature: [own.get(feature, math.nan) for own in found] for feature in features}, names)
    return LenderInfluence(coefficients, measures_of(fitted[ALL], validations, names), fitted, refused)


def _coefficients(model: LinearModel) -> dict[str, float]:
    """A column may itself be named intercept."""
    constant = "(intercept)" if "intercept" in model.feature_names_in_ else "intercept"
    return dict(zip([*model.feature_names_, constant], np.append(model.coef_, model.intercept_), strict=True))
