// The only way in which the console makes elements. A string always becomes text, never markup.

const SVG = "http://www.w3.org/2000/svg";

/** `html("td.number", {title: "..."}, child, ...)`. The attributes are optional, and empty children are skipped. */
export function html(tag, ...parts) {
  return build((name) => document.createElement(name), tag, parts);
}

export function svg(tag, ...parts) {
  return build((name) => document.createElementNS(SVG, name), tag, parts);
}

function build(create, tag, parts) {
  const [name, ...classes] = tag.split(".");
  const element = create(name);
  classes.filter(Boolean).forEach((style) => element.classList.add(style));
  const attributes = parts[0]?.constructor === Object ? parts.shift() : {};
  for (const [key, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(key, value);
    } else if (key === "style") {
      // The content security policy forbids the attribute, but not the properties.
      Object.assign(element.style, value);
    } else {
      element.setAttribute(key, value);
    }
  }
  for (const child of parts.flat(Infinity)) {
    if (child || child === 0) element.append(child);
  }
  return element;
}

/** Replaces only what differs, so that a refresh spoils no click, selection or scroll position. */
export function fill(region, ...children) {
  const fresh = html("div", children);
  if (region.firstChild) patch(region.firstChild, fresh);
  else region.append(fresh);
}

function patch(shown, fresh) {
  const children = [...fresh.childNodes];
  const old = [...shown.childNodes];
  const fits = old.length === children.length || shown.nodeName === "TBODY";
  if (fits && shown.cloneNode().isEqualNode(fresh.cloneNode())) {
    old.forEach((child, index) => (index < children.length ? patch(child, children[index]) : child.remove()));
    children.slice(old.length).forEach((child) => shown.append(child));
  } else {
    const hadFocus = shown === document.activeElement;
    shown.replaceWith(fresh);
    if (hadFocus) fresh.focus?.();
  }
}

export function panel(title, note, ...content) {
  return html("section.panel", html("div.heading", html("h2", title), note && html("p.note", note)), content);
}

/** A heading that starts with ">" is over a column of numbers. */
export function table(headings, rows) {
  const kind = (column) => (headings[column].startsWith(">") ? ".number" : "");
  const head = headings.map((text, column) => html(`th${kind(column)}`, { scope: "col" }, text.replace(/^>/, "")));
  const body = rows.map((cells) =>
    html(
      "tr",
      cells.map((cell, column) => html(`td${kind(column)}`, [cell])),
    ),
  );
  return html("div.scroll", html("table", html("thead", html("tr", head)), html("tbody", body)));
}

export function badge(kind, text) {
  return html(`span.badge.${kind}`, text);
}

export function meter(share, label) {
  const percent = Math.round(100 * Math.min(1, share || 0));
  const attributes = { role: "meter", "aria-valuenow": percent, "aria-label": label };
  return html("span.meter", attributes, html("span", { style: { width: `${percent}%` } }));
}

export function tile(label, value, note) {
  return html("div.tile", html("span.label", label), html("strong", value), html("span.note", note));
}
