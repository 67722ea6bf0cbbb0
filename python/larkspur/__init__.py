"""Runs matrix scripts, and fits models, on data that cannot be pooled.

    import larkspur

    consortium = larkspur.connect("run")
    model = larkspur.LogisticRegression(client=consortium)
    model.fit("loans", "defaults", columns=["score", "income"], where="vintage <= 7")
    print(model.summary())
"""

from . import errors
from ._estimator import load
from ._sign_in import login
from .catalog import Column, Dataset, Holding
from .client import Client, connect
from .errors import LarkspurError
from .evidence import WeightOfEvidence
from .influence import LenderInfluence, leave_one_lender_out
from .job import Job, Result
from .linear import GLM, LogisticRegression, Ridge
from .model_selection import CrossValidation, cross_validate
from .monitoring import plot_monitoring
from .pca import PCA
from .plan import Plan
from .review import Comparison, compare
from .scorecard import Scorecard
from .search import GridSearchCV, SequentialFeatureSelector
from .stability import NEWEST, Stability
from .status import Status
from .validation import RegressionValidation, Validation

__version__ = "0.5.0"

__all__ = [
    "GLM",
    "NEWEST",
    "PCA",
    "Client",
    "Column",
    "Comparison",
    "CrossValidation",
    "Dataset",
    "GridSearchCV",
    "Holding",
    "Job",
    "LarkspurError",
    "LenderInfluence",
    "LogisticRegression",
    "Plan",
    "RegressionValidation",
    "Result",
    "Ridge",
    "Scorecard",
    "SequentialFeatureSelector",
    "Stability",
    "Status",
    "Validation",
    "WeightOfEvidence",
    "compare",
    "connect",
    "cross_validate",
    "errors",
    "leave_one_lender_out",
    "load",
    "login",
    "plot_monitoring",
]
