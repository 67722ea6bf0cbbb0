"""The plainest Parquet there is. NumPy maps the very bytes that a site imports, so the data needs no second copy."""

import struct
from functools import cache
from pathlib import Path

import numpy as np

GROUP_ROWS = 16_384

_MAGIC = b"PAR1"
_INT64, _DOUBLE = 2, 5  # Parquet's types
_I32, _I64, _TEXT, _LIST, _STRUCT = 5, 6, 8, 9, 12  # Thrift's


def write(file: Path, keys: np.ndarray, values: np.ndarray, rows: np.ndarray) -> None:
    """Each key gets the row of `values` that `rows` names in its place."""
    columns = [("key", _INT64), *((f"c{number + 1}", _DOUBLE) for number in range(values.shape[1]))]
    file.parent.mkdir(parents=True, exist_ok=True)
    with open(file, "wb") as out:
        out.write(_MAGIC)
        groups = []
        for first in range(0, len(keys), GROUP_ROWS):
            some = slice(first, first + GROUP_ROWS)
            pages, chunks = [keys[some].astype("<i8"), *np.ascontiguousarray(values[rows[some]].T)], []
            count = len(pages[0])
            for (name, kind), page in zip(columns, pages):
                chunks.append(_chunk(name, kind, count, out.tell()))
                out.write(_page_header(count) + page.tobytes())
            size = len(columns) * _page_bytes(count)
            groups.append(_struct({1: _list(chunks), 2: _number(_I64, size), 3: _number(_I64, count)}))
        schema = [_struct({4: _text("table"), 5: _number(_I32, len(columns))})]
        schema += [_struct({1: _number(_I32, kind), 3: _number(_I32, 0), 4: _text(name)}) for name, kind in columns]
        _, footer = _struct({1: _number(_I32, 1), 2: _list(schema), 3: _number(_I64, len(keys)), 4: _list(groups)})
        out.write(footer + struct.pack("<I", len(footer)) + _MAGIC)


class Table:
    """A file that `write` made, in the order of its keys. Indexing it by rows and columns copies those columns."""

    def __init__(self, file: Path, rows: int, cols: int):
        content, place = np.memmap(file, mode="r"), len(_MAGIC)
        keys, self._groups = [], []
        for first in range(0, rows, GROUP_ROWS):
            count = min(GROUP_ROWS, rows - first)
            start, stride = place + len(_page_header(count)), _page_bytes(count)
            keys.append(np.ndarray(count, "<i8", content, start))
            self._groups.append(np.ndarray((count, cols), "<f8", content, start + stride, (8, stride)))
            place += (1 + cols) * stride
        keys = np.concatenate(keys)
        self._rows, self._order = rows, slice(None) if np.all(keys[:-1] < keys[1:]) else np.argsort(keys)

    def __len__(self) -> int:
        return self._rows

    def __getitem__(self, index: tuple) -> np.ndarray:
        rows, columns = index
        return np.concatenate([group[:, columns] for group in self._groups])[self._order][rows]


@cache
def _page_header(count: int) -> bytes:
    plain = _struct({1: _number(_I32, count), 2: _number(_I32, 0), 3: _number(_I32, 3), 4: _number(_I32, 3)})
    return _struct({1: _number(_I32, 0), 2: _number(_I32, 8 * count), 3: _number(_I32, 8 * count), 5: plain})[1]


def _page_bytes(count: int) -> int:
    return len(_page_header(count)) + 8 * count


def _chunk(name: str, kind: int, count: int, offset: int) -> tuple[int, bytes]:
    size, start = _number(_I64, _page_bytes(count)), _number(_I64, offset)
    what = {1: _number(_I32, kind), 2: _list([_number(_I32, 0)]), 3: _list([_text(name)]), 4: _number(_I32, 0)}
    return _struct({2: start, 3: _struct(what | {5: _number(_I64, count), 6: size, 7: size, 9: start})})


# Thrift's compact encoding. Each of these gives a type and the bytes of a value.


def _struct(fields: dict[int, tuple[int, bytes]]) -> tuple[int, bytes]:
    gaps = np.diff([0, *fields]).tolist()
    written = (bytes([gap << 4 | kind]) + body for gap, (kind, body) in zip(gaps, fields.values()))
    return _STRUCT, b"".join(written) + b"\0"


def _list(items: list[tuple[int, bytes]]) -> tuple[int, bytes]:
    return _LIST, bytes([0xF0 | items[0][0]]) + _varint(len(items)) + b"".join(body for _, body in items)


def _text(text: str) -> tuple[int, bytes]:
    return _TEXT, _varint(len(text)) + text.encode()


def _number(kind: int, value: int) -> tuple[int, bytes]:
    return kind, _varint(2 * value)


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)
