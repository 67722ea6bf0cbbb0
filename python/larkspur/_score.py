"""The client's half of `larkspur score`, which pipes it a site's own rows.

It reads the dataset's columns as a line of JSON, and answers with the positions of those that it needs. Each row is then a key and
those cells, in 8 big-endian bytes each, and one further byte marks the end. It answers once more, when the file is whole.
"""

import json
import os
import sys
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from ._coding import Stored
from ._estimator import load
from ._labels import Matrix
from ._linear_model import LinearModel

ROWS_AT_ONCE = 1 << 16


def score(file: str, dataset: str, out: Path, pipe: BinaryIO) -> None:
    columns = json.loads(pipe.readline())["columns"]
    model = load(file)
    if not isinstance(model, LinearModel):
        raise ValueError(f"{file} holds a {type(model).__name__}, which makes no prediction")
    if out.suffix.lower() == ".parquet":
        raise ValueError(f"the scores are written as CSV, so {out} is a wrong name for them")
    if not hasattr(model, "datasets_read_") and getattr(model, "across_sites_", False):
        # It was saved without them, and this site's dataset is one side of its join.
        model.datasets_read_ = [dataset, str(model.provenance_["dataset"])]
    model._require_not_beside(dataset)
    positions = _positions(list(model.feature_names_in_), dataset, [column["name"] for column in columns])
    with tempfile.NamedTemporaryFile("w", dir=out.parent, prefix=f".{out.name}.") as draft:
        _reply({"columns": list(positions.values())})
        draft.write("key,prediction\n")
        try:
            for keys, cells in _blocks(pipe, len(positions)):
                rows = {name: _raw(columns[at], own) for (name, at), own in zip(positions.items(), cells.T, strict=True)}
                predictions = LinearModel.predict(model, rows)
                draft.writelines(f"{key},{value!r}\n" for key, value in zip(keys.tolist(), predictions.tolist(), strict=True))
        finally:
            # The command reads an error only once it has sent all the rows.
            while pipe.read(1 << 20):
                pass
        draft.flush()
        os.fsync(draft.fileno())
        os.link(draft.name, whole := f"{draft.name}.whole")
        os.replace(whole, out)


def _positions(needed: Sequence[str], dataset: str, names: Sequence[str]) -> dict[str, int]:
    own = {name: name if name in names else name.removeprefix(f"{dataset}.") for name in needed}
    if lacking := [name for name in needed if own[name] not in names]:
        raise ValueError(f"the model needs {', '.join(map(repr, lacking))}, which this site's '{dataset}' lacks")
    return {name: names.index(column) for name, column in own.items()}


def _blocks(pipe: BinaryIO, width: int) -> Iterator[tuple[Any, Matrix]]:
    row = np.dtype([("key", ">i8"), ("cells", ">f8", (width,))])
    while True:
        content = pipe.read(ROWS_AT_ONCE * row.itemsize)
        rows, rest = divmod(len(content), row.itemsize)
        if rows:
            block = np.frombuffer(content, row, rows)
            yield block["key"], block["cells"].astype(np.float64)
        if rows < ROWS_AT_ONCE:
            if rest != 1:
                raise ValueError("the rows ended early")
            return


def _raw(column: Mapping[str, Any], cells: Matrix) -> Any:
    """A model knows its levels by name, and their codes may have changed since its fit."""
    match column["kind"].lower():
        case "text":
            return np.array([None, *column["levels"]], dtype=object)[np.nan_to_num(cells).astype(int)]
        case "boolean":
            return np.array([None, False, True], dtype=object)[np.nan_to_num(cells + 1).astype(int)]
        case "date":
            return Stored(cells)
    return cells


def _reply(message: Mapping[str, Any]) -> None:
    print(json.dumps(message), flush=True)


if __name__ == "__main__":
    try:
        score(sys.argv[1], sys.argv[2], Path(sys.argv[3]), sys.stdin.buffer)
        _reply({})
    except (OSError, ValueError) as error:
        _reply({"error": str(error)})
