// What the list of jobs and a job's own page both say about it.

import { coordinatorTime } from "./api.js";
import { badge, html, meter } from "./dom.js";
import { count, duration } from "./format.js";

const TRIPS_FOR_A_PACE = 10;

/** A script has no name, so the first sentence of its first line stands in. */
export function title(job) {
  const first = job.script.split("\n").find((line) => /\w/.test(line)) ?? "An empty script";
  return first
    .replace(/^\s*(#|\/\*)+/, "")
    .split(/\.(?:\s|$)/)[0]
    .trim()
    .slice(0, 160);
}

export function hasEnded(job) {
  return job.state === "COMPLETED" || job.state === "FAILED";
}

export function stateBadge(job) {
  const state = job.error?.code === "CANCELLED" ? "cancelled" : job.waiting_for ? "waiting" : job.state.toLowerCase();
  return badge(state, state);
}

export function secondsRun(job) {
  const end = job.ended_at ? Date.parse(job.ended_at) : coordinatorTime();
  return job.started_at ? Math.max(0, end - Date.parse(job.started_at)) / 1000 : 0;
}

/** A share and a time left only while the job is within a number of round trips that its plan knows. */
export function progress(job, plan) {
  const made = job.stats.round_trips;
  const expected = plan.estimate.round_trips;
  const isKnown = plan.trips_are_known && made < expected;
  const pace = isKnown && made >= TRIPS_FOR_A_PACE && secondsRun(job) / made;
  const text = isKnown
    ? `round trip ${count(made)} of ${count(expected)}${pace ? `, about ${duration(pace * (expected - made))} left` : ""}`
    : `round trip ${count(made)}, and it is not known how much is left`;
  return html(
    "div.progress",
    isKnown && meter(made / expected, text),
    job.waiting_for ? html("span.held", `Waiting for ${job.waiting_for}`) : html("span.note", text),
  );
}
