// The page's building blocks. Strings only ever become text nodes, so no input is read as HTML.

/** `element("div.card", …)`. Children may be nested in lists, and those that are false are left out. */
function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  node.append(...children.flat(Infinity).filter(Boolean));
  return node;
}

/** A titled part of the page, or nothing if it would be empty. */
function section(title, ...parts) {
  if (!parts.flat().some(Boolean)) return null;
  const node = element("section", element("h2", title), parts);
  node.id = title.toLowerCase().replaceAll(" ", "-");
  return node;
}

function card({ title, caption, controls, wide }, ...body) {
  const heading = element("div.heading", element("h3", title), controls);
  return element(
    wide ? "div.card.wide" : "div.card",
    heading,
    caption && element("p.caption", caption),
    body,
  );
}

/** Large figures, each a [label, value, remark]. */
function tiles(...figures) {
  const tile = ([label, value, remark]) =>
    element("div.tile", element("span", label), element("strong", value), element("span", remark));
  return element("div.tiles", figures.map(tile));
}

function notice(severity, title, ...body) {
  return Object.assign(element(`div.notice.${severity}`, element("strong", title), body), { severity });
}

/** Some notices, with the bad ones first. */
function worstFirst(...notices) {
  const all = notices.flat(Infinity).filter(Boolean);
  return [true, false].flatMap((isBad) => all.filter((one) => (one.severity === "bad") === isBad));
}

/** Figures are set to the right, unless the table is of `words`. */
function table(headings, rows, { words } = {}) {
  const row = (tag, cells) =>
    element(
      "tr",
      cells.map((cell) => element(tag, cell)),
    );
  const head = headings && element("thead", row("th", headings));
  const body = element(
    "tbody",
    rows.map((cells) => row("td", cells)),
  );
  return element("div.scroller", element(words ? "table.words" : "table", head, body));
}

/** Buttons for some [label, value] pairs. It picks the first at once. */
function choice(options, pick) {
  const buttons = options.map(([label]) => element("button", label));
  const press = (pressed) => {
    buttons.forEach((button, place) => button.setAttribute("aria-pressed", place === pressed));
    pick(options[pressed][1]);
  };
  buttons.forEach((button, place) => button.addEventListener("click", () => press(place)));
  press(0);
  return options.length > 1 && element("div.choice", buttons);
}

/** A list of names. On Back a browser would restore its choice, but tell nobody, unless `autocomplete` is off. */
function select(names, show = (name) => name) {
  const options = names.map((name) => Object.assign(element("option", show(name)), { value: name }));
  return Object.assign(element("select", options), { autocomplete: "off" });
}

/** A list to pick one of many `names` from. `pick` is called on every change. */
function menu(label, names, first, pick, show) {
  const list = Object.assign(select(names, show), { value: first });
  list.addEventListener("change", () => pick(list.value));
  return element("label.menu", label, list);
}

function swatch(colour) {
  const node = element("span.swatch");
  node.style.background = colour;
  return node;
}

/** Several choices, by name. `show` is given all that are picked, at once and on every change. */
function choices(lists, show) {
  const picked = {};
  const pick = (name) => (value) => {
    picked[name] = value;
    if (Object.keys(picked).length === Object.keys(lists).length) show(picked);
  };
  return Object.entries(lists).map(([name, options]) => choice(options, pick(name)));
}
