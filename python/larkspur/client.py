"""One analyst's connection to a consortium."""

import json
import os
import uuid
from collections.abc import Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np

from . import _able, errors, evidence, freshness, permissions, stability, summaries, validation
from ._coordinators import Coordinators, trusting, urls_in
from ._lenders import Choice, SomeSites
from ._sign_in import SignIn
from .catalog import Dataset
from .job import Job, Progress, Result
from .plan import Plan

Script = str | os.PathLike[str]
Arguments = Mapping[str, str | bool | int | float | np.generic]


def connect(
    folder: str | os.PathLike[str] | None = None,
    *,
    analyst: str | None = None,
    api: str | Sequence[str] | None = None,
    ca: str | os.PathLike[str] | None = None,
    token: str | None = None,
    patience: float = 60,
    wait_for_sites: float | None = None,
) -> "Client":
    """Connects to the local cluster in `folder`, or to the coordinators at `api`.

    What is not given comes from LARKSPUR_API, LARKSPUR_CA, LARKSPUR_TOKEN and LARKSPUR_DIR, as for the command, and
    with none of them the cluster is the one in ./run. `patience` is how many seconds a call keeps trying while no
    coordinator answers. With no token it uses the sign-in that `login` has saved. `wait_for_sites` is how many seconds
    each job outlasts a site's absence, by default 120.
    """
    if folder is None:
        api = api or os.environ.get("LARKSPUR_API")
    if analyst is None:
        token = token or os.environ.get("LARKSPUR_TOKEN")
    if api:
        urls = urls_in(api)
        ca = ca or os.environ.get("LARKSPUR_CA")
    else:
        cluster = _local_cluster(Path(folder or os.environ.get("LARKSPUR_DIR") or "run"))
        urls, ca = cluster["api"], ca or cluster["ca"]
        token = token or cluster["tokens"].get(analyst or min(cluster["tokens"]))
    bearer = token or (None if analyst else SignIn.saved_for(urls))
    if not bearer:
        ways = "give a token, or set LARKSPUR_TOKEN, or call larkspur.login()"
        raise ValueError(f"there is no token for {analyst}" if analyst else ways)
    return Client(Coordinators(urls, trusting(ca), bearer, patience), wait_for_sites=wait_for_sites)


class Client:
    """Made by `connect`. It holds no socket open, and threads may share it.

    A script is DML text, or the path of a .dml file. `args` says what each `$name` in it stands for.
    """

    check = permissions.check
    count = summaries.count
    describe = summaries.describe
    usable = summaries.usable
    quantiles = summaries.quantiles
    histogram = summaries.histogram
    means = summaries.means
    correlation = summaries.correlation
    woe = evidence.woe
    information_values = evidence.information_values
    psi = stability.psi
    freshness = freshness.freshness
    validate = validation.validate

    def __init__(
        self,
        coordinators: "Coordinators | SomeSites | None",
        choices: Sequence[Choice] = (),
        addresses: Sequence[str] = (),
        able: bool = False,
        wait_for_sites: float | None = None,
    ) -> None:
        """`choices` are those that led to its sites. Without `coordinators`, it connects when it is first used."""
        self._choices = tuple(choices)
        self._able = able
        self._wait = wait_for_sites
        self._addresses = tuple(coordinators.addresses if coordinators else addresses)
        if coordinators:
            self._coordinators = coordinators

    @cached_property
    def _coordinators(self) -> Any:
        """A pickle or a saved model has no token. It takes the default connection's, and chooses its sites again."""
        found = connect()._coordinators
        if self._addresses and not set(self._addresses) & set(found.addresses):
            raise ValueError(
                f"this was pickled with a client of {', '.join(self._addresses)}, and connect() gives one of "
                f"{', '.join(found.addresses)}: give it a client, as in model.set_params(client=consortium{self._chosen})"
            )
        for names, keep in self._choices:
            found = SomeSites(found, names, keep=keep)
        return found

    @property
    def _chosen(self) -> str:
        calls = [f".{'only' if keep else 'without'}({', '.join(map(repr, names))})" for names, keep in self._choices]
        return "".join(calls) + ".where_able()" * self._able

    def only(self, *sites: str) -> "Client":
        """A client whose every call covers just these sites' rows, and needs no other site."""
        return self._among(Choice(sites, True))

    def without(self, *sites: str) -> "Client":
        """A client whose every call leaves out these sites' rows, and does not need them."""
        return self._among(Choice(sites, False))

    def _among(self, choice: Choice) -> "Client":
        sites = SomeSites(self._coordinators, choice.names, keep=choice.keep)
        return Client(sites, [*self._choices, choice], able=self._able, wait_for_sites=self._wait)

    def wait_for_sites(self, seconds: float) -> "Client":
        """A client whose every job outlasts a site's absence for so long, which is at most a day."""
        return Client(self._coordinators, self._choices, able=self._able, wait_for_sites=seconds)

    def where_able(self) -> "Client":
        """A client whose every call leaves out the lenders that cannot answer it, and names them in a warning.

        All of one call's jobs cover the same lenders. A model has the others' names in `left_out_`.
        """
        return Client(self._coordinators, self._choices, able=True, wait_for_sites=self._wait)

    def _strict(self, *without: str) -> "Client":
        """One that leaves out no further lender."""
        strict = Client(self._coordinators, self._choices, wait_for_sites=self._wait)
        return strict.without(*without) if without else strict

    def run(
        self,
        script: Script,
        args: Arguments | None = None,
        *,
        tolerance: float | None = None,
        force: Mapping[str, str] | None = None,
        progress: Progress = None,
        request_id: str | None = None,
        wait_for_sites: float | None = None,
    ) -> Result:
        """Submits a script and waits for its result. An interrupt cancels the job."""
        if wait_for_sites is not None:
            waiting = self.wait_for_sites(wait_for_sites)
            return waiting.run(script, args, tolerance=tolerance, force=force, progress=progress, request_id=request_id)
        request_id = request_id or str(uuid.uuid4())
        if self._able:

            def run() -> Result:
                own_id = f"{request_id}-{len(_able.left_out())}" if _able.left_out() else request_id
                try:
                    return _able.answering(self).run(script, args, tolerance=tolerance, force=force, progress=progress, request_id=own_id)
                except errors.Unavailable as error:
                    # Only the caller's own id leads through the same tries to this one.
                    error.request_id, error.hint = request_id, error.hint and error.hint.replace(own_id, request_id)
                    raise

            return _able.among_able(self, run)
        job = self.submit(script, args, tolerance=tolerance, force=force, request_id=request_id)
        try:
            return job.result(progress=progress)
        except errors.Unavailable as error:
            error.job_id = job.id
            raise _repeatable(error, request_id) from None
        except KeyboardInterrupt:
            job.cancel()
            raise

    def submit(
        self,
        script: Script,
        args: Arguments | None = None,
        *,
        tolerance: float | None = None,
        force: Mapping[str, str] | None = None,
        request_id: str | None = None,
        wait_for_sites: float | None = None,
    ) -> Job:
        """Returns once the job is durable.

        A `request_id` that you have used before gives that job again, or `RequestIdReused` if the script or its
        arguments differ.
        """
        if self._able:
            raise ValueError("only a job's end shows who cannot answer it, so a client from where_able() needs run, not submit")
        request_id = request_id or str(uuid.uuid4())
        body = _body(script, args, force) | {"tolerance": tolerance, "request_id": request_id}
        if (wait := self._wait if wait_for_sites is None else wait_for_sites) is not None:
            body["wait_for_sites"] = float(wait)
        try:
            return self.job(self._coordinators.call("POST", "/v1/jobs", body)["id"])
        except errors.Unavailable as error:
            raise _repeatable(error, request_id) from None

    def explain(self, script: Script, args: Arguments | None = None, *, force: Mapping[str, str] | None = None) -> Plan:
        """Plans a script without reading a row. It raises what `submit` would."""
        if self._able:
            return _able.among_able(self, lambda: _able.answering(self).explain(script, args, force=force))
        return Plan.from_reply(self._coordinators.call("POST", "/v1/explain", _body(script, args, force)))

    def datasets(self) -> dict[str, Dataset]:
        reply = self._coordinators.call("GET", "/v1/datasets")
        return {dataset["name"]: Dataset.from_reply(dataset) for dataset in reply["datasets"]}

    def jobs(self, limit: int = 100) -> list[Job]:
        """Your own, newest first."""
        return [self.job(job["id"]) for job in self._coordinators.call("GET", f"/v1/jobs?limit={limit}")["jobs"]]

    def job(self, job_id: str) -> Job:
        return Job(self._coordinators, job_id)

    def __deepcopy__(self, memo: dict[int, Any]) -> "Client":
        """scikit-learn's `clone` copies an estimator's parameters, and this is one."""
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle must not carry its analyst's token."""
        return Client, (None, self._choices, self._addresses, self._able, self._wait)

    def __copy__(self) -> "Client":
        return self

    def __repr__(self) -> str:
        return f"<Client of {', '.join(self._addresses) or 'connect()'}>{self._chosen}"


def _repeatable(error: errors.Unavailable, request_id: str) -> errors.Unavailable:
    advice = f'The job may have been accepted: send it again with request_id="{request_id}", and it will not run twice.'
    error.request_id, error.hint = request_id, f"{error.hint} {advice}" if error.hint else advice
    return error


def _local_cluster(folder: Path) -> Any:
    try:
        return json.loads((folder / "cluster.json").read_text())
    except FileNotFoundError:
        raise FileNotFoundError(f"there is no cluster in {folder}; try 'larkspur cluster up --dir {folder}'") from None


def _body(script: Script, args: Arguments | None, force: Mapping[str, str] | None) -> dict[str, Any]:
    if not isinstance(script, str) or (script.endswith(".dml") and "\n" not in script):
        script = Path(script).read_text(encoding="utf-8")
    plain = {name: value.item() if isinstance(value, np.generic) else value for name, value in (args or {}).items()}
    for value in plain.values():
        # The coordinator makes this check only of what fits 64 bits.
        if isinstance(value, int) and value.bit_length() >= 64 and float(value) != value:
            raise errors.ScriptError(f"the whole number {value} would lose its last digits", "Give it as a float.")
    return {"script": script, "args": plain, "force": dict(force or {})}
