"""Apache SystemDS: the scripts in its jar, and its answers on pooled files."""

import fcntl
import json
import os
import subprocess
import tempfile
import zipfile
from functools import cache
from pathlib import Path

import numpy as np

from .command import ROOT

_PROJECT = ROOT / "verification" / "systemds"


class ScriptFailed(Exception):
    pass


@cache
def classpath() -> str:
    # Suites that run side by side must not both fetch it.
    with open(_PROJECT / "pom.xml") as project:
        fcntl.flock(project, fcntl.LOCK_EX)
        return _fetch_classpath()


def _fetch_classpath() -> str:
    file = _PROJECT / "target" / "classpath"
    if file.exists() and all(map(os.path.exists, file.read_text().strip().split(os.pathsep))):
        return file.read_text().strip()
    command = ["mvn", "-q", "-B", "-f", _PROJECT, "dependency:build-classpath", f"-Dmdep.outputFile={file}"]
    # Its own base keeps it clear of the checkout's JVM options, so any JDK will do.
    subprocess.run(command, check=True, stdin=subprocess.DEVNULL, env=os.environ | {"MAVEN_BASEDIR": str(_PROJECT)})
    return file.read_text().strip()


def builtin(name: str) -> str:
    """The text of one of its built-in functions, which defines `m_<name>`."""
    jar = next(entry for entry in classpath().split(os.pathsep) if Path(entry).name.startswith("systemds-"))
    with zipfile.ZipFile(jar) as scripts:
        return scripts.read(f"scripts/builtin/{name}.dml").decode()


def java_17() -> Path | None:
    """Its Hadoop does not start on the JDK that Larkspur needs."""
    homes = [os.environ.get("JAVA_17_HOME"), *sorted(Path("/usr/lib/jvm").glob("*-17-*"))]
    return next((java for home in homes if home and (java := Path(home, "bin", "java")).exists()), None)


def run_pooled(script: str, args: dict, datasets: dict[str, np.ndarray], rewrites=True) -> dict[str, np.ndarray]:
    """The outputs that it wrote."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        for name, values in datasets.items():
            np.savetxt(folder / name, values, fmt="%.17g", delimiter=",")
            layout = {"data_type": "matrix", "format": "csv", "rows": len(values), "cols": values.shape[1]}
            (folder / f"{name}.mtd").write_text(json.dumps(layout))
        (folder / "script.dml").write_text(script)
        command = [java_17(), "-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", classpath()]
        command += ["org.apache.sysds.api.DMLScript", "-exec", "singlenode", "-f", "script.dml"]
        if not rewrites:
            (folder / "config.xml").write_text("<root><sysds.optlevel>0</sysds.optlevel></root>")
            command += ["-config", "config.xml"]
        command += ["-nvargs"]
        command += [f"{name}={value}" for name, value in args.items()]
        done = subprocess.run(
            command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600
        )
        # It exits 0 even when the script fails.
        if done.returncode != 0 or "An Error Occurred" in done.stdout:
            raise ScriptFailed(done.stdout)
        return {file.stem: read_output(file) for file in folder.glob("*.mtd") if file.stem not in datasets}


def read_output(metadata: Path) -> np.ndarray:
    layout, data = json.loads(metadata.read_text()), metadata.with_suffix("")
    text = "".join(part.read_text() for part in (sorted(data.glob("[!.]*")) if data.is_dir() else [data]))
    if layout["data_type"] == "scalar":
        return np.array([[float(text)]])
    matrix = np.zeros((layout["rows"], layout["cols"]))
    for row, column, value in map(str.split, text.splitlines()):
        if row != "0":
            matrix[int(row) - 1, int(column) - 1] = float(value)
    return matrix
