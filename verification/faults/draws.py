"""The random faults of a trial, all drawn before the first strikes."""

from dataclasses import dataclass
from random import Random

from .book import Book


@dataclass(frozen=True)
class Harm:
    target: str | int  # a site, or a coordinator's rank, where 0 is whichever leads at the time
    kind: str
    disk: str
    seconds_to_next: float


@dataclass(frozen=True)
class Round:
    publisher: str | None  # who publishes first
    harms: list[Harm]
    seconds: float  # that they all last


def draw_rounds(book: Book, seed: int, faults: int) -> list[Round]:
    random, rounds = Random(seed), []
    while sum(len(each.harms) for each in rounds) < faults:
        publisher = random.choice(book.publishers) if random.random() < 0.3 else None
        harms = [(site, *_harm(random, "corrupt")) for site in random.sample(book.size.sites, random.randint(1, 3))]
        if random.random() < 0.6:
            # Only one of the coordinators may lose its disk, or a majority could forget what it had promised.
            first, *others = random.sample(range(3), random.choice([1, 1, 2]))
            harms += [(first, *_harm(random, "kept")), *((rank, _harm(random, "kept")[0], "kept") for rank in others)]
        harms = [Harm(*harm, random.uniform(0, 0.5)) for harm in random.sample(harms, len(harms))]
        rounds.append(Round(publisher, harms, random.choice([0, 1, 3, 10])))
    return rounds


def _harm(random: Random, fourth_disk: str) -> tuple[str, str]:
    kind = random.choice(["kill", "kill", "pause", "cut"])
    return kind, random.choice(["kept", "empty", "old", fourth_disk]) if kind == "kill" else "kept"
