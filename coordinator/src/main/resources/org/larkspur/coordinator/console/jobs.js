// The analyst's latest jobs.

import { call, jobPath } from "./api.js";
import { fill, html, table } from "./dom.js";
import { bytes, duration, moment, plural } from "./format.js";
import { hasEnded, progress, secondsRun, stateBadge, title } from "./progress.js";

const LISTED = 40;

export function jobsView(region) {
  let known = new Map();
  let listed = LISTED;

  // A job that has ended never changes, and neither does a plan.
  async function describe({ id }) {
    const before = known.get(id);
    if (before && hasEnded(before.job)) return [id, before];
    const job = await call(jobPath(id));
    return [id, { job, plan: hasEnded(job) ? null : (before?.plan ?? (await call(`${jobPath(id)}/plan`))) }];
  }

  return async () => {
    const { jobs, next } = await call(`/jobs?limit=${listed}`);
    // A job stays in the list until it has ended. No row moves under the pointer or the focus, where another job would open.
    const isInUse = region.querySelector("tbody:hover, tbody:focus-within") !== null;
    const staying = [...known.values()].map(({ job }) => job).filter((job) => isInUse || !hasEnded(job));
    const ids = new Set([...(isInUse ? [] : jobs), ...staying].map(({ id }) => id));
    known = new Map(await Promise.all([...ids].map((id) => describe({ id }))));
    const headings = ["Job", "State", "Progress", ">From the sites", ">Time", ">Submitted"];
    fill(
      region,
      html("h1", "Jobs"),
      html("p.lede", next ? `Your latest ${listed}.` : "Only you can see your jobs.", html("span", isInUse && " Held still.")),
      html("section.panel.jobs", jobs.length ? table(headings, [...known.values()].map(row)) : noJobs()),
      html("p", next && html("button.older", { click: () => (listed += LISTED) }, "Show older jobs")),
    );
    return true;
  };
}

function row({ job, plan }) {
  const args = Object.entries(job.args).map(([name, value]) => `${name}=${value}`);
  return [
    html(
      "a.job",
      { href: `#${jobPath(job.id)}` },
      html("span", title(job)),
      html("code.note", args.join(" ") || job.id),
    ),
    stateBadge(job),
    plan ? progress(job, plan) : outcome(job),
    bytes(job.stats.bytes_from_sites),
    job.started_at && duration(secondsRun(job)),
    moment(job.accepted_at),
  ];
}

function outcome({ error, stats }) {
  return error && error.code !== "CANCELLED"
    ? html("span", html("code.problem", error.code), error.line > 0 && html("span.note", ` at line ${error.line}`))
    : html("span.note", plural(stats.round_trips, "round trip"));
}

function noJobs() {
  return html("p.empty", "None yet. Submit one with ", html("code", "larkspur run"), ", or from Python.");
}
