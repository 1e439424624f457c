// The engine has no locales. These give Node's answers for American English in UTC, and fail for what would differ from them.
import { host, patch, unsupported } from "./patch";

type Locales = string | string[] | undefined;
type Options = Record<string, any>;

/** Gives the first tag, which is the one that Node goes by if it knows the language. */
function chosen(locales: Locales): string {
  const tag = Array.isArray(locales) ? locales[0] : locales;
  return tag === undefined ? "en-us" : String(tag).toLowerCase();
}

function requireLocale(method: string, locales: Locales, supported: RegExp): void {
  if (locales !== undefined && !supported.test(chosen(locales))) unsupported(`${method} with the locale ${locales}`);
}

function requireOptions(method: string, options: Options, supported: Record<string, unknown[]>): void {
  for (const name in options) {
    const value = options[name];
    if (value !== undefined && !supported[name]?.includes(value)) unsupported(`${method} with ${name}: ${String(value)}`);
  }
}

const { concat, toLowerCase, toUpperCase } = String.prototype;
const sortedAsEnglish = /^(?!fr-ca)(en|de|fr|it|nl|pt|id|ms)(-[a-z]{2})?$/;
const casedAsEnglish = /^(?!(az|el|hy|lt|tr)\b)[a-z]{2}(-[a-z]{4})?(-[a-z]{2})?$/;
const [accents, variants, numeric] = [1, 2, 4];
const sensitivities: Options = { base: 0, accent: accents, variant: variants };
const compareOptions = {
  sensitivity: Object.keys(sensitivities),
  numeric: [false, true],
  usage: ["sort"],
  caseFirst: ["false"],
  ignorePunctuation: [false],
};

patch(String.prototype, {
  localeCompare(this: string, other: unknown, locales?: Locales, options?: Options) {
    let kind = variants;
    if (locales !== undefined) requireLocale("localeCompare", locales, sortedAsEnglish);
    if (options !== undefined) {
      requireOptions("localeCompare", options, compareOptions);
      kind = sensitivities[options.sensitivity ?? "variant"] | (options.numeric ? numeric : 0);
    }
    return host.collate(concat.call(this), `${other}`, kind); // concat makes a string of its this, or throws
  },
  toLocaleLowerCase(locales?: Locales) {
    requireLocale("toLocaleLowerCase", locales, casedAsEnglish);
    return toLowerCase.call(this);
  },
  toLocaleUpperCase(locales?: Locales) {
    requireLocale("toLocaleUpperCase", locales, casedAsEnglish);
    return toUpperCase.call(this);
  },
});

const upTo20 = Array.from({ length: 21 }, (_, n) => n);
const numberOptions = { minimumFractionDigits: upTo20, maximumFractionDigits: upTo20, useGrouping: [false, true], style: ["decimal"] };

/** Rounds the shortest digits that read back as n, a half away from zero. So 1.0005 gives 1.001, unlike toFixed. */
function scaled(n: number | bigint, places: number): bigint {
  if (typeof n === "bigint") return n * 10n ** BigInt(places);
  const [mantissa, exponent] = n.toExponential().split("e");
  const digits = mantissa!.replace(".", "");
  const shift = BigInt(Number(exponent) + 1 - digits.length + places);
  return shift >= 0n ? BigInt(digits) * 10n ** shift : (BigInt(digits) + 5n * 10n ** (-shift - 1n)) / 10n ** -shift;
}

function formatNumber(n: number | bigint, locales: Locales, options: Options = {}): string {
  requireLocale("toLocaleString", locales, /^en(-us|-gb)?$/);
  requireOptions("toLocaleString", options, numberOptions);
  const { minimumFractionDigits: least = 0, maximumFractionDigits: most = Math.max(least, 3), useGrouping = true } = options;
  if (least > most) throw new RangeError("maximumFractionDigits value is out of range.");
  const sign = n < 0 || Object.is(n, -0) ? "-" : "";
  if (typeof n === "number" && !Number.isFinite(n)) return Number.isNaN(n) ? "NaN" : `${sign}∞`;
  const digits = `${scaled(sign ? -n : n, most)}`.padStart(most + 1, "0");
  const whole = digits.slice(0, digits.length - most);
  const fraction = digits.slice(whole.length).replace(/0+$/, "").padEnd(least, "0");
  return sign + (useGrouping ? whole.replace(/\B(?=(\d{3})+$)/g, ",") : whole) + (fraction && `.${fraction}`);
}

for (const { prototype } of [Number, BigInt]) {
  patch(prototype, {
    toLocaleString(locales?: Locales, options?: Options) {
      return formatNumber(prototype.valueOf.call(this), locales, options);
    },
  });
}

// The engine's own pass no locale on to the elements.
for (const prototype of [Array.prototype, Object.getPrototypeOf(Int8Array.prototype)]) {
  patch(prototype, {
    toLocaleString(this: any[], locales?: Locales, options?: Options) {
      return Array.from(this, (element) => element?.toLocaleString(locales, options) ?? "").join();
    },
  });
}

const twoDigits = (n: number) => `${n}`.padStart(2, "0");

function day(date: Date): string {
  const year = date.getUTCFullYear();
  return `${date.getUTCMonth() + 1}/${date.getUTCDate()}/${year > 0 ? year : 1 - year}`;
}

function time(date: Date): string {
  const hours = date.getUTCHours();
  return `${hours % 12 || 12}:${twoDigits(date.getUTCMinutes())}:${twoDigits(date.getUTCSeconds())} ${hours < 12 ? "AM" : "PM"}`;
}

const dateFormats = { toLocaleString: [day, time], toLocaleDateString: [day], toLocaleTimeString: [time] };
for (const [method, parts] of Object.entries(dateFormats)) {
  patch(Date.prototype, {
    [method](this: Date, locales?: Locales, options: Options = {}) {
      if (Number.isNaN(this.getTime())) return "Invalid Date";
      requireLocale(method, locales, /^en(-us)?$/);
      requireOptions(method, options, { timeZone: ["UTC"] });
      return parts.map((part) => part(this)).join(", ");
    },
  });
}
