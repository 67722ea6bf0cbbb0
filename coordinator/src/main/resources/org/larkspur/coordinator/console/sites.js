// Each site's health, memory and traffic.

import { call } from "./api.js";
import { badge, fill, html, meter, svg, table, tile } from "./dom.js";
import { bytes, count, duration, memory } from "./format.js";

const SAMPLES = 60;

export function sitesView(region) {
  const history = [];

  return async () => {
    const { sites } = await call("/sites");
    history.push({
      seconds: performance.now() / 1000,
      sent: new Map(sites.map((site) => [site.name, site.bytes_from_site])),
    });
    history.splice(0, history.length - SAMPLES - 1);
    const speeds = new Map(sites.map(({ name }) => [name, speedsOf(name, history)]));
    const fastest = Math.max(10_000, ...[...speeds.values()].flat());
    const headings = [
      "Site",
      "Health",
      "Data version",
      ">Round trip",
      ">In the scan",
      "Row memory",
      ">Sent",
      ">Received",
      "Sending",
    ];
    fill(
      region,
      html("h1", "Sites"),
      html("p.lede", "As the leading coordinator sees them. Traffic is counted from its start."),
      totals(sites),
      html(
        "section.panel",
        table(
          headings,
          sites.map((site) => row(site, speeds.get(site.name), fastest)),
        ),
      ),
    );
    return true;
  };
}

function speedsOf(name, history) {
  const speed = (now, before) =>
    Math.max(0, now.sent.get(name) - before.sent.get(name)) / (now.seconds - before.seconds);
  return history.slice(1).map((now, index) => speed(now, history[index]));
}

function totals(sites) {
  const sum = (figure) => sites.reduce((total, site) => total + figure(site), 0);
  const away = sites.filter((site) => !site.reachable).map((site) => site.name);
  return html(
    "div.tiles",
    tile(
      "Reachable",
      `${sites.length - away.length} of ${sites.length}`,
      away.length ? `missing ${away.join(", ")}` : "every site",
    ),
    tile("In the scan", count(Math.max(0, ...sites.map((site) => site.rates.consumers))), "at the busiest site"),
    tile("Sent", bytes(sum((site) => site.bytes_from_site)), "by all the sites"),
    tile("Received", bytes(sum((site) => site.bytes_to_site)), "from the coordinator"),
  );
}

function row(site, speeds, fastest) {
  const share = site.memory_used_bytes / site.rates.memory_bytes;
  const used = `${Math.round(100 * share)}% of ${memory(site.rates.memory_bytes)}`;
  return [
    html("strong", site.name),
    site.reachable ? badge("completed", "reachable") : badge("failed", `silent for ${duration(site.silent_seconds)}`),
    html("code.note", site.version ?? "none yet"),
    site.reachable && duration(site.rates.round_trip_seconds),
    site.reachable && count(site.rates.consumers),
    site.reachable && html("div.gauge", meter(share, used), html("span.note", used)),
    bytes(site.bytes_from_site),
    bytes(site.bytes_to_site),
    html("div.gauge", sparkline(speeds, fastest), html("span.note.speed", `${bytes(speeds.at(-1) ?? 0)}/s`)),
  ];
}

function sparkline(speeds, fastest) {
  const padded = [...Array(SAMPLES - speeds.length).fill(0), ...speeds];
  const points = padded.map(
    (speed, index) => `${(1.5 * index).toFixed(1)},${(19 - (18 * speed) / fastest).toFixed(1)}`,
  );
  return svg(
    "svg.sparkline",
    { width: 90, height: 20, "aria-hidden": true },
    svg("polyline", { points: points.join(" ") }),
  );
}
