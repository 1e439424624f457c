// How figures, states and reasons are worded and coloured.

export const colours = {
  night: "#090e1a",
  line: "#222e4b",
  text: "#dbe5ff",
  dim: "#8d9bbb",
  good: "#5eead4",
  warn: "#fcd34d",
  bad: "#fb7185",
  regional: "#93c5fd",
};

export const count = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const clock = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" }).format;

/** Rounds down, so that 100% means every call. @param {number} part @param {number} whole */
export const percent = (part, whole) => `${Math.floor((part * 10_000) / whole) / 100}%`;

/** @param {number} n */
export function bytes(n) {
  if (n < 1024) return `${n} B`;
  return n < 2 ** 20 ? `${(n / 1024).toFixed(1)} KiB` : `${(n / 2 ** 20).toFixed(1)} MiB`;
}

/** What is wrong with a node, if anything. @param {import("./api.js").Node} node @returns {{text: string, tone: "bad" | "warn"} | undefined} */
export function faultOf({ state, standing }) {
  if (state === "silent") return { text: "silent", tone: "bad" };
  if (state === "cut_off") return { text: "cut off", tone: "bad" };
  if (state === "starting") return { text: "starting", tone: "warn" };
  return standing === "draining" ? { text: "draining", tone: "warn" } : undefined;
}

const reasons = new Map([
  ["late", { text: "its calls were about to be late", colour: colours.good }],
  ["closer", { text: "its callers settled there", colour: colours.good }],
  ["chase", { text: "its last caller was there", colour: colours.good }],
  ["reseat", { text: "it found better partners", colour: colours.regional }],
  ["shed", { text: "its owner was under pressure", colour: colours.warn }],
  ["repair", { text: "a replica had to be replaced", colour: colours.warn }],
  ["outage", { text: "a replica was out", colour: colours.warn }],
  ["asked for", { text: "an operator asked for it", colour: colours.regional }],
  ["the owner was out of reach", { text: "its owner was out of reach", colour: colours.bad }],
]);

export const reasonOf = (/** @type {string} */ word) => reasons.get(word) ?? { text: word, colour: colours.regional };

export const nameOf = (/** @type {import("./api.js").GroupName} */ name) => `${name.function}/${name.group}`;
