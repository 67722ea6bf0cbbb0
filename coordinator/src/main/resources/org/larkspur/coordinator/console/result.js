// A completed job's outputs, a corner of each to look at and the whole to download, and what it printed.

import { call, jobPath } from "./api.js";
import { html, panel, table } from "./dom.js";
import { cell, count } from "./format.js";

const SHOWN_AT_ONCE = 4;
const ROWS = 8;
const COLUMNS = 8;
const VECTOR_CELLS = 28;
const ROW_OF_KINDS = "(not finite)";

export function resultPanel(job) {
  const outputs = job.outputs.map((name, number) => output(job, name, number < SHOWN_AT_ONCE));
  return panel("Result", outputs.length ? "" : "The script wrote no output.", html("div.outputs", outputs, printed(job)));
}

/** Of a job that is running or has failed. */
export function lastLinesPanel(job) {
  return job.printed.length > 0 && panel("Last lines", "Their digits have not been checked.", printed(job));
}

function printed(job) {
  return (
    job.printed.length > 0 &&
    html("details.printed", { open: "" }, html("summary", html("strong", "Printed")), html("pre", job.printed.join("\n")))
  );
}

function output(job, name, shown) {
  const content = html("div");
  const load = async () => {
    if (!details.open || content.querySelector(".download")) return;
    // In a path, the browser would resolve a name such as `..`.
    const path = `${jobPath(job.id)}/outputs/-?name=${encodeURIComponent(name)}`;
    content.replaceChildren(
      await call(path).then(
        (matrix) => preview(name, matrix),
        (failure) => html("p.problem", `It could not be fetched: ${failure.message}.`),
      ),
    );
  };
  const error = `relative error about ${job.estimated_error[name].toExponential(1)}`;
  const details = html(
    "details",
    { toggle: load },
    html("summary", html("code", name), html("span.note", error)),
    content,
  );
  details.open = shown;
  return details;
}

/** Beneath a library's table is a second one that only repeats which of its cells are NaN or infinite. */
function figuresOf(matrix) {
  const rows = matrix.row_names?.indexOf(ROW_OF_KINDS);
  return rows === matrix.rows / 2 ? { ...matrix, rows, values: matrix.values.slice(0, rows * matrix.cols) } : matrix;
}

function preview(name, whole) {
  const matrix = figuresOf(whole);
  const isVector = matrix.rows === 1 || matrix.cols === 1;
  const partial = isVector ? matrix.values.length > VECTOR_CELLS : matrix.rows > ROWS || matrix.cols > COLUMNS;
  return html(
    "div",
    isVector ? firstCells(matrix) : corner(matrix),
    html(
      "p.download",
      html("button", { click: () => download(name, whole) }, "Download CSV"),
      html("span.note", `${partial ? "Part of " : ""}${count(matrix.rows)} × ${count(matrix.cols)}`),
    ),
  );
}

function firstCells({ values, rows, cols, row_names, col_names }) {
  const names = rows > 1 ? row_names : cols > 1 ? col_names : (col_names ?? row_names);
  const entry = (value, index) =>
    html("span", html("span.note", names?.[index] || index + 1), html("code", (value < 0 ? "" : " ") + cell(value)));
  return html("div.vector.scroll", values.slice(0, VECTOR_CELLS).map(entry));
}

function corner(matrix) {
  const columns = upTo(Math.min(matrix.cols, COLUMNS));
  const rows = upTo(Math.min(matrix.rows, ROWS)).map((row) => [
    html("span.note", matrix.row_names?.[row] || row + 1),
    ...columns.map((column) => html("code", cell(matrix.values[row * matrix.cols + column]))),
  ]);
  return table([">", ...columns.map((column) => `>${matrix.col_names?.[column] || column + 1}`)], rows);
}

function download(name, { rows, cols, values }) {
  const exactly = (value) => (Object.is(value, -0) ? "-0.0" : value);
  const lines = upTo(rows).map((row) => `${values.slice(row * cols, (row + 1) * cols).map(exactly).join(",")}\n`);
  const href = URL.createObjectURL(new Blob(lines, { type: "text/csv" }));
  html("a", { href, download: `${name}.csv` }).click();
  URL.revokeObjectURL(href);
}

function upTo(length) {
  return Array.from({ length }, (_, index) => index);
}
