// Numbers as a person would write them.

const TIME_UNITS = ["ps", "ns", "µs", "ms", "s"];
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const RATE_UNITS = ["bps", "Kbps", "Mbps", "Gbps", "Tbps", "Pbps"];

/** The largest unit of which `value` is one or more. */
function unitFor(value, names, base = 1000) {
  let power = 0;
  while (power < names.length - 1 && value >= base ** (power + 1)) power++;
  return { name: names[power], size: base ** power };
}

/** Makes a format show a dash for a value that was not measured. */
const orDash = (format) => (value) => (Number.isFinite(value) ? format(value) : "–");

const figure = orDash((value) => value.toLocaleString("en", { maximumSignificantDigits: 3 }));
const count = orDash((value) => value.toLocaleString("en"));
const percent = orDash((share) => `${figure(100 * share)}%`);
const roughly = orDash((value) =>
  value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 }),
);

const inUnits = (names, base) =>
  orDash((value) => {
    const unit = unitFor(value, names, base);
    return `${figure(value / unit.size)} ${unit.name}`;
  });

const time = inUnits(TIME_UNITS, 1000);
const bytes = inUnits(BYTE_UNITS, 1024);
const rate = inUnits(RATE_UNITS, 1000);
const seconds = (value) => time(value * 1e12);
const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

const least = (values) => values.reduce((fewest, value) => Math.min(fewest, value), Infinity);
const greatest = (values) => values.reduce((most, value) => Math.max(most, value), 0);
const sum = (values) => values.reduce((total, value) => total + value, 0);
