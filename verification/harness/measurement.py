"""What the measuring commands share: their options for data, and a folder to work in."""

import tempfile
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .data import LoanData

STAND_IN_ROWS = 2_100_000


def measurement_parser(name: str, description: str) -> ArgumentParser:
    parser = ArgumentParser(prog=f"python3 -m verification.benchmarks.{name}", description=description)
    parser.add_argument("--rows", type=int, default=STAND_IN_ROWS, help="default: the stand-in's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data", type=Path, metavar="FOLDER", help="keep the data there, and reuse it")
    return parser


@contextmanager
def loans_and_scratch(options: Namespace, pooled=True) -> Iterator[tuple[LoanData, Path]]:
    """The scratch folder is removed afterwards, and the data with it unless `--data` names another."""
    with tempfile.TemporaryDirectory(prefix="larkspur-") as scratch:
        folder = options.data or Path(scratch, "data")
        yield LoanData.generate(folder, options.rows, options.seed, pooled), Path(scratch)
