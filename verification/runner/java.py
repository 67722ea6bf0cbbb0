"""The modules' tests: one JVM for each package, and one for each class that is long or needs a JVM of another kind."""

import re
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from xml.etree import ElementTree

from .junit import results_in
from .task import ROOT, Needs, Task, folder_of

TEST_METHOD = re.compile(r"@(Test|\w+Test|TestFactory|TestTemplate)\b")

# Classes that get a task of their own.
APART = {"EveryFileTest", "RandomFaultsTest", "LongChainTest", "LostDiskTest", "LuckyAgreementTest"}

# The tasks that hold elections, or wait for real sockets, threads and processes, by how their names start.
PINNED_CORES = {
    "java/cli/links": 2,
    "java/cli/shaper": 2,
    "java/coordinator/api": 3,
    "java/coordinator/jobs": 3,
    "java/coordinator/ledger": 3,
    "java/coordinator/top": 2,
    "java/protocol/link": 2,
    "java/site/scan": 3,
    "java/site/top": 3,
}
USUAL_NEEDS = Needs(2, 2)


@dataclass(frozen=True)
class TestClass:
    module: str
    name: str  # with its package
    seeded: bool

    @property
    def task(self) -> str:
        """Such as `java/site/store`, or `java/site/top` for the module's top package."""
        *package, simple = self.name.split(".")
        inner = ".".join(package[3:]) or "top"
        return f"java/{self.module}/{inner}" + (f"-{simple}" if self.seeded or simple in APART else "")


def test_classes() -> list[TestClass]:
    found = []
    for module in (each.text or "" for each in _pom().iterfind("{*}modules/{*}module")):
        sources = ROOT / module / "src" / "test" / "java"
        for file in sorted(sources.rglob("*.java")):
            text = file.read_text(encoding="utf-8")
            is_abstract = re.search(rf"\babstract class {file.stem}\b", text)
            if not is_abstract and (file.stem.endswith("Test") or TEST_METHOD.search(text)):
                name = ".".join(file.relative_to(sources).with_suffix("").parts)
                found.append(TestClass(module, name, seeded='@Tag("seeded")' in text))
    return found


def tasks() -> list[Task]:
    by_task: dict[str, list[TestClass]] = defaultdict(list)
    for each in test_classes():
        by_task[each.task].append(each)
    checks = ["mvn", "-B", "-q", "-T", "4", "-Pchecks", "spotless:check", "test-compile"]
    return [
        Task("java/checks", Needs(3, 3), checks, after=["build"], tests=["Spotless and Error Prone"]),
        *(_task(name, classes) for name, classes in by_task.items()),
    ]


def _task(name: str, classes: list[TestClass]) -> Task:
    module, reports = ROOT / classes[0].module, folder_of(name)
    flags = [*_flags("common"), *_flags("seeded" if classes[0].seeded else "plain")]
    launcher = ["org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors"]
    launcher += ["--details=tree", "--details-theme=ascii", "--include-classname=.*", f"--reports-dir={reports}"]
    launcher += [f"--select-class={each.name}" for each in classes]
    # The build writes the class path, after this task is made.
    script = """
        path=$PWD/target/test-classes:$PWD/target/classes:$(cat target/test-classpath)
        exec "$JAVA_HOME/bin/java" -ea -cp "$path" "$@" """
    return Task(
        name,
        _needs_of(name),
        ["sh", "-c", script, "sh", *flags, *launcher],
        cwd=module,
        after=["build"],
        tests=[each.name for each in classes],
        results=lambda: [each for file in sorted(reports.glob("TEST-*.xml")) for each in results_in(file, _name_of)],
        is_jvm=True,
    )


def _needs_of(task: str) -> Needs:
    cores = next((cores for start, cores in PINNED_CORES.items() if task.startswith(start)), None)
    return Needs(cores, 3.5, pinned=True) if cores else USUAL_NEEDS


def _name_of(case: ElementTree.Element) -> str:
    outer, *nested = case.get("classname", "").split("$")
    return f"{outer}#{'.'.join([*nested, case.get('name', '')])}"


def _flags(kind: str) -> list[str]:
    return _pom().findtext(f"{{*}}properties/{{*}}test.jvm.{kind}", "").split()


@cache
def _pom() -> ElementTree.Element:
    return ElementTree.parse(ROOT / "pom.xml").getroot()
