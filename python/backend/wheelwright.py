"""A build backend (PEP 517) that needs only the standard library. A pure Python wheel is a zip with three lists."""

import base64
import hashlib
import tarfile
import tomllib
import zipfile
from pathlib import Path

PROJECT = tomllib.loads(Path("pyproject.toml").read_text())["project"]
STEM = f"{PROJECT['name']}-{PROJECT['version']}"


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    files = {path.as_posix(): path.read_bytes() for path in _files_in(PROJECT["name"])}
    files[f"{STEM}.dist-info/METADATA"] = _metadata()
    files[f"{STEM}.dist-info/WHEEL"] = b"Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    record = f"{STEM}.dist-info/RECORD"
    entries = [f"{name},sha256={_digest(content)},{len(content)}" for name, content in files.items()]
    files[record] = "\n".join([*entries, f"{record},,", ""]).encode()

    name = f"{STEM}-py3-none-any.whl"
    with zipfile.ZipFile(Path(wheel_directory, name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for path, content in files.items():
            wheel.writestr(path, content)
    return name


def build_sdist(sdist_directory, config_settings=None):
    name = f"{STEM}.tar.gz"
    description = Path(sdist_directory, "PKG-INFO")
    description.write_bytes(_metadata())
    with tarfile.open(Path(sdist_directory, name), "w:gz") as archive:
        archive.add(description, f"{STEM}/PKG-INFO")
        for path in [Path("pyproject.toml"), *_files_in("backend"), *_files_in(PROJECT["name"])]:
            archive.add(path, f"{STEM}/{path.as_posix()}")
    description.unlink()
    return name


def _files_in(folder):
    return sorted(path for path in Path(folder).rglob("*") if path.is_file() and "__pycache__" not in path.parts)


def _metadata():
    lines = [
        "Metadata-Version: 2.2",
        f"Name: {PROJECT['name']}",
        f"Version: {PROJECT['version']}",
        f"Summary: {PROJECT['description']}",
        f"Requires-Python: {PROJECT['requires-python']}",
        *(f"Requires-Dist: {dependency}" for dependency in PROJECT["dependencies"]),
    ]
    return "".join(f"{line}\n" for line in lines).encode()


def _digest(content):
    return base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
