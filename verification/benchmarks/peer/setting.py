"""How SystemDS is run. The defaults are the best that the search of journal/0173 found."""

import os
from dataclasses import dataclass, fields

CORES = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Setting:
    # The scripts
    scripts: str = "tuned"  # by hand, or `unchanged`: just as Larkspur gets them
    scores: str = "gathered"  # a logistic job's X times v: `gathered` at the coordinator, or `doubled` to stay put
    copied_below: float = 0.6  # a logistic job copies its cohort out of X if that is less than this share of the rows
    ridge: str = "gram"  # CG on X'X at the coordinator, or `passes` over X
    gram: str = "whole"  # X'X in one instruction, or in `strips` of columns: twice the arithmetic, but no copy of X

    # How many jobs run at once. Each is a JVM, and CG and PCA also hold a copy of their cohort at the workers.
    logistic_at_once: int = 0  # 0 is as many as the workers' heaps hold
    others_at_once: int = max(1, CORES // 16)

    # SystemDS's own options
    threads: int = 1  # for each instruction at a worker; 0 is one for each processor. OpenBLAS is slower with two.
    connections: int = 64  # requests that a worker serves at once
    blas: str = "openblas"  # or none
    lineage: str = "none"  # or reuse_full, reuse_hybrid
    read_cache: bool = True
    compressed: str = "false"  # the matrices at the workers; also true or workload
    wire: str = "none"  # the compression of messages; also lz4, snappy or zlib

    # The JVMs
    archive: bool = True  # jobs start from an archive of the classes that an earlier one loaded
    memory: float = 0.6  # the share of the machine's that the workers' heaps divide, by their rows
    collector: str = "Parallel"  # or G1, which cannot move large arrays together and so runs out of room
    huge_pages: bool = True

    @staticmethod
    def parse(changes: str) -> "Setting":
        """From text like `threads=2,blas=openblas`, or `best`."""
        readers = {field.name: _truth if field.type is bool else field.type for field in fields(Setting)}
        pairs = [change.split("=") for change in changes.split(",") if change != "best"]
        if unknown := [name for name, _ in pairs if name not in readers]:
            raise ValueError(f"no setting is called {unknown[0]}")
        return Setting(**{name: readers[name](value) for name, value in pairs})

    def __str__(self) -> str:
        changed = [field.name for field in fields(self) if getattr(self, field.name) != field.default]
        return ",".join(f"{name}={getattr(self, name)}" for name in changed) or "best"

    def worker_properties(self) -> dict:
        return self.job_properties() | {
            "federated.par_inst": self.threads,
            "federated.par_conn": self.connections,
            "federated.readcache": self.read_cache,
            "native.blas": self.blas,
            "compressed.linalg": self.compressed,
        }

    def arguments(self) -> list[str]:
        """A worker reuses a result only if the job sends the lineage of its inputs, so both get these."""
        return [] if self.lineage == "none" else ["-lineage", self.lineage]

    def job_properties(self) -> dict:
        return {
            "federated.initialization.timeout": 600,
            "federated.timeout": 86400,
            "federated.compression": self.wire,
        }


def _truth(text: str) -> bool:
    return bool(["false", "true"].index(text.lower()))
