"""One SystemDS worker for each lender, behind Larkspur's own link shaper, run as journal/0001 advises."""

import json
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ..burst.jobs import DENSE_COLUMNS
from ...harness import systemds
from ...harness.cluster import eventually
from ...harness.command import ROOT
from ...harness.data import LoanData
from .setting import CORES, Setting

LENDERS = 14
MAIN = "org.apache.sysds.api.DMLScript"
MEMORY = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")

# The ports are ours alone, because all this runs in a network namespace.
WORKER_PORT, LINK_PORT, CONTROL_PORT = 8100, 8200, 8300

# What each worker holds, cut from the generator's datasets. Only the tuned scripts use the last two.
HOLDINGS = {
    "loans": lambda data, rows: data["loans"][rows],
    "margins": lambda data, rows: data["margins"][rows],
    "defaults": lambda data, rows: data["defaults"][rows],
    "design": lambda data, rows: np.column_stack(
        [data["loans"][rows, :DENSE_COLUMNS], np.ones(rows.stop - rows.start)]
    ),
    "codes": lambda data, rows: data["loans"][rows, DENSE_COLUMNS:],
}

RTT_MS, MBIT = 80, 1000
SPARE_HEAP = 128 << 20  # bytes, whatever a worker holds
YOUNG_SHARE = 1 / 6


@dataclass(frozen=True)
class Workers:
    folder: Path
    bounds: list[int]
    widths: dict[str, int]

    @staticmethod
    def prepare(data: LoanData, folder: Path, datasets: list[str]) -> "Workers":
        bounds = np.searchsorted(data["lender"][:, 0], np.arange(1, LENDERS + 2)).tolist()

        def convert(lender):
            arguments = []
            for name in datasets:
                values, raw = HOLDINGS[name](data, slice(*bounds[lender : lender + 2])), folder / f"{name}-{lender}.raw"
                np.ascontiguousarray(values).tofile(raw)
                arguments += [raw, str(values.shape[1]), raw.with_suffix("")]
            source = Path(__file__).with_name("ToBinary.java")
            subprocess.run([*_java(8 << 30), source, *arguments], check=True, capture_output=True)
            for raw in arguments[::3]:
                raw.unlink()

        with ThreadPoolExecutor(3) as converters:
            list(converters.map(convert, range(LENDERS)))
        return Workers(folder, bounds, {name: HOLDINGS[name](data, slice(0, 1)).shape[1] for name in datasets})

    def federated(self, dataset: str) -> str:
        """The DML that stands where a script for Larkspur has `read`."""
        addresses = (f'"127.0.0.1:{LINK_PORT + n}/{self.folder}/{dataset}-{n}"' for n in range(LENDERS))
        width = self.widths[dataset]
        ranges = (f"list({first}, 0), list({end}, {width})" for first, end in zip(self.bounds, self.bounds[1:]))
        return f"federated(addresses = list({', '.join(addresses)}), ranges = list({', '.join(ranges)}))"

    def room_for_logistic_jobs(self, setting: Setting, iterations: int) -> int:
        """A worker keeps each vector of row length that it is sent until the job ends, and cannot spill it."""
        column = 8 * self.bounds[-1]
        heaps = (LENDERS * SPARE_HEAP + setting.memory * MEMORY) * (1 - YOUNG_SHARE)
        free = heaps - column * (sum(self.widths.values()) + setting.others_at_once * DENSE_COLUMNS)
        # On average a job's copy of its cohort is about a tenth of X.
        return max(1, min(CORES, int(free / (column * (iterations + DENSE_COLUMNS / 10)))))

    def job_command(self, script: Path, args: dict, setting: Setting) -> list:
        """Its optimizer transposes X in every iteration unless the heap could hold X, though it never does hold it."""
        heap = max(2 << 30, 4 * 8 * self.bounds[-1] * max(self.widths.values()))
        java = [*_java(heap), "-Xms256m", "-Xmn160m", "-XX:+UseSerialGC"]
        if setting.archive:
            classes = script.parents[1] / "classes.jsa"
            java.append(f"-XX:{'SharedArchiveFile' if classes.exists() else 'ArchiveClassesAtExit'}={classes}")
        main = _main(script.parent, setting.job_properties(), setting)
        return [*java, *main, "-f", script, "-nvargs", *(f"{name}={value}" for name, value in args.items())]

    @contextmanager
    def running(self, setting: Setting, folder: Path):
        """Yields a test of whether they all still live. Their logs go to the folder."""
        routes = [
            {
                "from": "coordinator",
                "to": f"lender-{n}",
                "port": LINK_PORT + n,
                "target_port": WORKER_PORT + n,
                "wide": True,
            }
            for n in range(LENDERS)
        ]
        network = {"rtt_ms": RTT_MS, "mbit": MBIT, "control_port": CONTROL_PORT, "secret": "none", "routes": routes}
        (folder / "network.json").write_text(json.dumps(network))
        shaper = [*shaper_command(), folder / "network.json"]
        main = _main(folder, setting.worker_properties(), setting)
        with ExitStack() as processes:
            started = [processes.enter_context(_process(folder, "shaper", shaper))]
            for n, rows in enumerate(np.diff(self.bounds)):
                java = _worker_java(SPARE_HEAP + int(setting.memory * MEMORY * rows / self.bounds[-1]), setting)
                worker = _process(folder, f"worker-{n}", [*java, *main, "-w", str(WORKER_PORT + n)])
                started.append(processes.enter_context(worker))
            for port in [LINK_PORT + LENDERS - 1, *range(WORKER_PORT, WORKER_PORT + LENDERS)]:
                eventually(lambda: _listens(port), 120, f"port {port}")
            yield lambda: all(process.poll() is None for process in started)


def _main(folder: Path, properties: dict, setting: Setting) -> list:
    properties = properties | {"localtmpdir": folder / "tmp", "scratch": folder / "scratch"}
    elements = (f"<sysds.{name}>{value}</sysds.{name}>" for name, value in properties.items())
    (folder / "config.xml").write_text(f"<root>{''.join(elements)}</root>")
    return [MAIN, "-exec", "singlenode", "-config", folder / "config.xml", *setting.arguments()]


def _worker_java(heap: int, setting: Setting) -> list:
    return [
        *_java(heap),
        f"-Xms{heap >> 20}m",
        f"-Xmn{int(heap * YOUNG_SHARE) >> 20}m",
        "-XX:+AlwaysPreTouch",
        f"-XX:+Use{setting.collector}GC",
        f"-XX:{'+' if setting.huge_pages else '-'}UseTransparentHugePages",
        "-XX:+ExitOnOutOfMemoryError",  # or it would live on, and its jobs would wait for ever
        "-Xlog:gc",
    ]


@contextmanager
def _process(folder: Path, name: str, command: list):
    with open(folder / f"{name}.log", "w") as log:
        streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        with subprocess.Popen(command, **streams, cwd=folder, env=os.environ | _widest_blas_kernels()) as process:
            try:
                yield process
            finally:
                process.kill()


def _widest_blas_kernels() -> dict:
    """The system's OpenBLAS may be older than the processor, and then falls back to slow ones."""
    flags = Path("/proc/cpuinfo").read_text().split()
    return {"OPENBLAS_CORETYPE": "SkylakeX"} if "avx512f" in flags else {}


def shaper_command() -> list[str]:
    """Builds Larkspur if it must."""
    script = (
        'source bin/jdk.sh; source bin/build.sh; root=$PWD; find_jdk; build_if_stale; echo "$JAVA_HOME"; echo "$lib"'
    )
    found = subprocess.run(["bash", "-ec", script], cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True)
    home, lib = found.stdout.splitlines()[-2:]
    jar = next(Path(lib).glob("larkspur-cli-*.jar"))
    return [f"{home}/bin/java", "-XX:+UseSerialGC", "-Xms512m", "-cp", str(jar), "org.larkspur.cli.shaper.ShaperMain"]


def _java(heap: int) -> list:
    return [systemds.java_17(), f"-Xmx{heap >> 20}m", "-cp", systemds.classpath()]


def _listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
