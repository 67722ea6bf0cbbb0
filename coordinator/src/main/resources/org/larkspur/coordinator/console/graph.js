// Draws a plan: the sites on the left, the coordinator on the right, and what crosses the WAN between them.

import { html, svg } from "./dom.js";
import { count, duration, plural, shape } from "./format.js";
import { CENTRE, SITES, WAN, stepsOf } from "./steps.js";

const WIDTH = 1100;
const TOP = 52;
const ROW = 66;
const HEIGHT = 48;
const FAR_ROWS = 4;
const COLUMN = {
  [SITES]: { x: 52, width: 366 },
  [WAN]: { x: 478, width: 144 },
  [CENTRE]: { x: 682, width: 366 },
};

export function planGraph(operators, script) {
  const { steps, edges, rows } = stepsOf(operators);
  const lines = script.split("\n");
  const height = TOP + rows * ROW;
  const sites = new Set(operators.flatMap((operator) => operator.sites));
  const drawn = edges.map((edge) => ({ ...edge, element: arrow(edge, steps) }));

  function trace(step) {
    figure.classList.toggle("tracing", Boolean(step));
    drawn.forEach(({ from, to, element }) => element.classList.toggle("traced", from === step || to === step));
  }

  function box(step) {
    const { x, width } = COLUMN[step.column];
    const [on, off] = [() => trace(step), () => trace(null)];
    const content = step.column === WAN ? crossing(step) : statement(step, lines[step.line - 1] ?? "");
    content.tabIndex = 0;
    content.title = step.operators.map(describe).join("\n");
    const events = { pointerenter: on, pointerleave: off, focusin: on, focusout: off };
    return svg("foreignObject", { x, y: top(step), width, height: HEIGHT, ...events }, content);
  }

  const figure = svg(
    "svg.plan",
    { viewBox: `0 0 ${WIDTH} ${height}`, role: "group", "aria-label": "The plan" },
    svg("defs", ["local", "aggregate", "broadcast"].map(arrowhead)),
    svg("rect.wan", { x: COLUMN[WAN].x - 18, width: COLUMN[WAN].width + 36, height, rx: 10 }),
    caption(SITES, sites.size ? `At ${plural(sites.size, "site")}` : "At the sites"),
    caption(WAN, "Across the WAN"),
    caption(CENTRE, "At the coordinator"),
    drawn.map(({ element }) => element),
    steps.map(box),
    steps.filter(({ received }) => received.size > 0).map(cargo),
  );
  return [html("div.scroll", figure), legend()];
}

function statement({ line, column, operators }, text) {
  const kept = operators.some(({ place }) => place === "keep-remote");
  const names = [...new Set(operators.map(({ name }) => name))];
  return html(
    `div.step.${column === CENTRE ? "central" : kept ? "keep-remote" : "push-down"}`,
    html("div", html("span.line-number", line), html("code", text.trim())),
    html(
      "div",
      html(
        "span.operators",
        names.map((name) => html("code", name)),
      ),
      html("span.note", repeats(operators)),
    ),
  );
}

function crossing({ operators }) {
  const shapes = operators.map((operator) => operator.shape);
  return html("div.step.combine", html("strong", few(shapes)), html("span.note", repeats(operators)));
}

function cargo(step) {
  return svg("text.cargo", { x: centre(WAN), y: gapAbove(step) }, few([...step.received]));
}

function few(shapes) {
  return shapes.length > 2 ? `${shape(shapes[0])} + ${shapes.length - 1} more` : shapes.map(shape).join(", ");
}

function repeats(operators) {
  const times = Math.max(...operators.map((operator) => operator.times));
  return times > 1 ? `${count(times)} times` : "once";
}

function describe(operator) {
  const sites = operator.sites.length ? ` at ${operator.sites.join(", ")}` : "";
  const facts = [operator.shape && shape(operator.shape), operator.place, repeats([operator]) + sites];
  const seconds = operator.estimate?.seconds > 0 && `about ${duration(operator.estimate.seconds)}`;
  return `${operator.name}: ${[...facts, seconds].filter(Boolean).join(", ")}`;
}

function arrow({ from, to }, steps) {
  const kind = from.column === to.column ? "local" : to.column === SITES ? "broadcast" : "aggregate";
  const d = { local: within, aggregate: across, broadcast: back }[kind](from, to, steps);
  const far = kind === "local" && Math.abs(to.row - from.row) > FAR_ROWS;
  return svg(`path.edge.${kind}.${far ? "far" : ""}`, { d, "marker-end": `url(#${kind})` });
}

/** Straight down to the next step, or else round the column's outer side, wider for a longer way. */
function within(from, to, steps) {
  const { x, width } = COLUMN[from.column];
  const next = steps.find(({ column, row }) => column === from.column && row > from.row);
  if (to === next) return `M ${centre(from.column)} ${top(from) + HEIGHT} V ${top(to)}`;
  const [side, outward] = from.column === SITES ? [x, -1] : [x + width, 1];
  const bulge = side + outward * Math.min(62, 20 + 7 * Math.abs(to.row - from.row));
  const [start, end] = [middle(from) + 7, middle(to) - 7];
  return `M ${side} ${start} C ${bulge} ${start} ${bulge} ${end} ${side} ${end}`;
}

function across(from, to) {
  const start = COLUMN[from.column].x + COLUMN[from.column].width;
  return `M ${start} ${middle(from)} ${bend(start, middle(from), COLUMN[to.column].x, middle(to))}`;
}

/** What goes back to the sites passes between the rows, so that it never hides behind an aggregate. */
function back(from, to) {
  const [start, gap, end] = [middle(from) - 14, gapAbove(to), middle(to) - 14];
  const [left, right] = [COLUMN[WAN].x, COLUMN[WAN].x + COLUMN[WAN].width];
  const departure =
    from.column === CENTRE
      ? `M ${COLUMN[CENTRE].x} ${start} ${bend(COLUMN[CENTRE].x, start, right, gap)}`
      : `M ${right} ${middle(from)} C ${right + 30} ${middle(from)} ${right + 30} ${gap} ${right} ${gap}`;
  return `${departure} H ${left} ${bend(left, gap, COLUMN[SITES].x + COLUMN[SITES].width, end)}`;
}

function bend(x0, y0, x1, y1) {
  const half = (x0 + x1) / 2;
  return `C ${half} ${y0} ${half} ${y1} ${x1} ${y1}`;
}

function top(step) {
  return TOP + step.row * ROW;
}

function gapAbove(step) {
  return top(step) - (ROW - HEIGHT) / 2;
}

function centre(column) {
  return COLUMN[column].x + COLUMN[column].width / 2;
}

function middle(step) {
  return top(step) + HEIGHT / 2;
}

function arrowhead(kind) {
  const size = { viewBox: "0 0 8 8", markerWidth: 8, markerHeight: 8, markerUnits: "userSpaceOnUse" };
  return svg(
    `marker.${kind}`,
    { id: kind, refX: 7.5, refY: 4, orient: "auto", ...size },
    svg("path", { d: "M0 .5 8 4 0 7.5z" }),
  );
}

function caption(column, text) {
  return svg("text.caption", { x: centre(column), y: 26 }, text);
}

function legend() {
  const entries = [
    ["push-down", "pushed down into a pass"],
    ["keep-remote", "kept at the sites"],
    ["combine", "each site's aggregate, combined"],
    ["central", "central"],
    ["broadcast", "sent to the sites"],
  ];
  return html(
    "p.legend",
    entries.map(([kind, text]) => html("span", html(`i.${kind}`), text)),
  );
}
