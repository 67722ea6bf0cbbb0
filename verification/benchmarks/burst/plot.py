"""The waits as a picture. `python3 -m verification.benchmarks.burst.plot FIGURES.json` draws an earlier run."""

import json
import math
import sys
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 760, 400
LEFT, RIGHT, TOP, BOTTOM = 56, 740, 64, 356
KINDS = {"cg": ("ridge CG", "#0072b2"), "pca": ("PCA", "#e69f00"), "logistic": ("logistic", "#009e73")}
KINDS |= {"search": ("line search", "#56b4e9"), "newton": ("Newton", "#cc79a7")}
INK, FAILED = "#333333", "#d55e00"


def plot_of_waits(result: dict, caption: str) -> str:
    """One bar for each job, shortest wait first, under a line at the pooled batch. A failed job fills the height."""
    jobs, pooled = sorted(result["jobs"], key=lambda job: job["wait"]), result["pooled"]
    highest = max([pooled["seconds"], *(job["wait"] for job in jobs if math.isfinite(job["wait"]))])
    step = _round_step(highest / 5)
    ticks = math.floor(highest / step) + 1

    def y(seconds):
        return BOTTOM - (BOTTOM - TOP) * min(1, seconds / (ticks * step))

    parts = [_rectangle(0, 0, WIDTH, HEIGHT, "white"), _text(LEFT, 22, f"Wait of each job, in seconds ({caption})")]
    for tick in range(ticks + 1):
        parts += [_rule(y(tick * step), "#e3e3e3"), _text(LEFT - 8, y(tick * step) + 4, f"{tick * step:g}", "end")]
    pitch = (RIGHT - LEFT) / len(jobs)
    for rank, job in enumerate(jobs):
        colour = KINDS[job["kind"]][1] if math.isfinite(job["wait"]) else FAILED
        parts.append(_rectangle(LEFT + rank * pitch, y(job["wait"]), 0.8 * pitch, BOTTOM - y(job["wait"]), colour))
    for at, kind in enumerate(kind for kind in KINDS if kind in result["waits"]):
        name, colour = KINDS[kind]
        label = f"{name}, p99 {result['waits'][kind]['p99']:.1f} s"
        parts += [_rectangle(LEFT + 190 * at, 35, 11, 11, colour), _text(LEFT + 190 * at + 17, 45, label)]
    yardstick = f"pooled batch, {pooled['seconds']:.1f} s" + ("" if pooled["valid"] else " (not a valid yardstick)")
    parts += [_rule(y(pooled["seconds"]), INK, "6 4"), _text(LEFT + 6, y(pooled["seconds"]) - 6, yardstick)]
    parts.append(_text((LEFT + RIGHT) / 2, BOTTOM + 24, f"{len(jobs)} jobs, in order of wait", "middle"))
    frame = f'xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    return "\n".join([f"<svg {frame}>", *parts, "</svg>\n"])


def _round_step(least: float) -> float:
    power = 10 ** math.floor(math.log10(least))
    return next(multiple * power for multiple in (1, 2, 5, 10) if multiple * power >= least)


def _rectangle(x, y, width, height, colour) -> str:
    return f'<rect x="{x:.1f}" y="{y:.1f}" width="{width:.1f}" height="{height:.1f}" fill="{colour}"/>'


def _rule(y, colour, dashes="none") -> str:
    return f'<line x1="{LEFT}" x2="{RIGHT}" y1="{y:.1f}" y2="{y:.1f}" stroke="{colour}" stroke-dasharray="{dashes}"/>'


def _text(x, y, words, anchor="start") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{INK}">{escape(words)}</text>'


if __name__ == "__main__":
    figures = json.loads(Path(sys.argv[1]).read_text())
    print(plot_of_waits(figures, ", ".join(f"{name} {value}" for name, value in figures["setting"].items())), end="")
