// The catalog, and the federation map as a picture.

import { call } from "./api.js";
import { fill, html, panel } from "./dom.js";
import { count, plural } from "./format.js";

const SMALLEST_LABELLED_SHARE = 0.028;

export function dataView(region) {
  let shown;
  return async () => {
    const { datasets } = await call("/datasets");
    // Drawing it again would close the lists of columns.
    if (JSON.stringify(datasets) === shown) return true;
    shown = JSON.stringify(datasets);
    fill(
      region,
      html("h1", "Data"),
      html("p.lede", "Which site holds which rows and columns. Datasets side by side describe the same borrowers."),
      familiesOf(datasets).map(federationMap),
      panel("Columns", "A script counts them from 1.", datasets.map(columns)),
    );
    return true;
  };
}

/** Datasets with the same keys, those that are split the most ways first. */
function familiesOf(datasets) {
  const ordered = datasets.toSorted(
    (one, other) =>
      other.federation_map.length - one.federation_map.length || other.columns.length - one.columns.length,
  );
  return [...Map.groupBy(ordered, ({ name, same_keys_as }) => [name, ...same_keys_as].sort()[0]).values()];
}

function federationMap(family) {
  const ranges = Math.max(...family.map((dataset) => dataset.federation_map.length));
  const height = `${Math.min(560, 40 + 48 * ranges)}px`;
  const strip = (dataset) =>
    html(
      "div.strip",
      { style: { flexGrow: Math.sqrt(dataset.columns.length) } },
      html("strong", dataset.name),
      html("span.note", plural(dataset.columns.length, "column")),
      html(
        "div.ranges",
        { style: { height } },
        dataset.federation_map.map((range) => block(range, dataset)),
      ),
    );
  const map = html("div.map.scroll", family.map(strip));
  return panel(plural(family[0].rows, "borrower"), "Heights are to scale.", map, smallSites(family[0]));
}

function smallSites(dataset) {
  const small = dataset.federation_map.filter(({ rows }) => rows / dataset.rows < SMALLEST_LABELLED_SHARE);
  const labels = small.map(({ site, rows }) => `${site} has ${plural(rows, "row")}`);
  return small.length > 0 && html("p.note.small-sites", `Too thin to label: ${labels.join("; ")}.`);
}

function block({ site, first_row, rows, version }, dataset) {
  const share = rows / dataset.rows;
  const title = `${site}: rows ${count(first_row + 1)} to ${count(first_row + rows)}, version ${version}`;
  return html(
    dataset.federation_map.length > 1 ? "div.range" : "div.range.whole",
    { title, style: { height: `${100 * share}%` } },
    share >= SMALLEST_LABELLED_SHARE && [html("span", site), html("span.rows", plural(rows, "row"))],
  );
}

function columns(dataset) {
  const holders = dataset.federation_map.map((range) => range.site);
  const where = holders.length > 3 ? plural(holders.length, "site") : holders.join(", ");
  const dates = dataset.federation_map.filter(({ as_of }) => as_of?.all).map(({ site, as_of }) => `${as_of.all} at ${site}`);
  return html(
    "details.columns",
    html(
      "summary",
      html("strong", dataset.name),
      html("span.note", `${count(dataset.rows)} × ${dataset.columns.length}, at ${where}`),
    ),
    dates.length > 0 && html("p.note.dates", `Rows as of ${dates.join("; ")}.`),
    html(
      "ol",
      dataset.schema.map(({ name, kind, levels }) =>
        html("li", html("code", name), kind !== "number" && html("span.note", ` ${levels.join(", ") || kind}`)),
      ),
    ),
  );
}
