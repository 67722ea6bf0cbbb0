"""Looks for a site's values and keys in bytes of unknown format."""

import re

import numpy as np

# Close enough to catch a value that was scaled and scaled back, and too close for a million sums to hit by chance.
BINARY_CLOSENESS = 2e-15
TEXT_CLOSENESS = 1e-13

_DECIMAL = re.compile(rb"\d+\.\d{5,}(?:[eE][-+]?\d+)?")
_LONG_INTEGER = re.compile(rb"\d{16}")


def values_in(data: bytes, values: np.ndarray) -> list[float]:
    """Those that occur, with either sign: as doubles at any offset and in either byte order, or as text."""
    values = np.unique(np.abs(values))
    written = np.array([float(number) for number in _DECIMAL.findall(data)])
    found = _near(written, values, TEXT_CLOSENESS)
    for doubles in _words(data, "f8"):
        found += _near(doubles, values, BINARY_CLOSENESS)
    return sorted(set(found))


def keys_in(data: bytes, keys: np.ndarray) -> list[int]:
    """Those of the keys that occur: as 64-bit integers, as doubles, as varints, or as text."""
    found = set(keys.tolist()) & {int(number) for number in _LONG_INTEGER.findall(data)}
    for form in (keys, keys.astype(float).view("i8"), _varints(keys)):
        for words in _words(data, "i8"):
            found |= set(keys[np.isin(form, words)].tolist())
    return sorted(found)


def _words(data: bytes, kind: str):
    for order in "<>":
        yield np.ndarray(max(0, len(data) - 7), order + kind, data, strides=1).astype(kind)


def _near(candidates: np.ndarray, values: np.ndarray, closeness: float) -> list[float]:
    with np.errstate(invalid="ignore"):
        sizes = np.abs(candidates)
        sizes = sizes[(sizes > values[0] / 2) & (sizes < values[-1] * 2)]
    above = values[np.minimum(np.searchsorted(values, sizes * (1 - closeness)), len(values) - 1)]
    return above[np.abs(above - sizes) <= closeness * sizes].tolist()


def _varints(keys: np.ndarray) -> np.ndarray:
    """The keys have 53 bits, so each takes exactly eight bytes."""
    return sum(((keys >> 7 * i) & 0x7F | (0x80 if i < 7 else 0)) << 8 * i for i in range(8))
