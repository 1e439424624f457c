// The language fixes only the ISO form of a date, and the engine misreads the offsets and years of others.
// These are the forms that programs write. Node makes a date of much else, such as "level 5", and for such a text the call fails.
import { unsupported } from "./patch";

const months = "jan feb mar apr may jun jul aug sep oct nov dec".split(" ");
const hoursWest: Record<string, number> = { z: 0, ut: 0, utc: 0, gmt: 0, edt: 4, est: 5, cdt: 5, cst: 6, mdt: 6, mst: 7, pdt: 7, pst: 8 };

const weekday = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
const [year, month, day] = ["(?<year>[1-9]\\d{3})", "(?<month>\\d\\d?)", "(?<day>0?[1-9]|[12]\\d|3[01])"];
const anyYear = "(?<year>[1-9]\\d{3}|\\d\\d)";
const named = `(?<month>${months.join("|")})[a-z]*`;
const days = [
  `${year}[-/.]${month}[-/.](?<day>\\d\\d?)`,
  `(?<month>0?[1-9]|[12]\\d|3[01])[-/.]${day}[-/.]${anyYear}`,
  `${weekday}${day}[ -]${named}(?:, |[ -])${anyYear}`,
  `${weekday}${named}\\.? ${day},? ${anyYear}`,
  `${named},? ${year}`,
];
const time = "(?<hour>[01]?\\d|2[0-3]):(?<minute>[0-5]\\d)(?::(?<second>[0-5]\\d)(?:\\.(?<fraction>\\d{1,9}))?)?(?:\\s(?<half>am|pm))?";
const offset = "(?: (?:gmt|utc))? ?(?<sign>[+-])(?<east>[01]?\\d)(?::?(?<eastMinutes>[0-5]\\d))?";
const zone = `(?:${offset}|(?<=\\d)z| (?<zone>${Object.keys(hoursWest).join("|")}))?(?: \\([a-z ]*\\))?`;
const formats = days.map((each) => new RegExp(`^${each}(?:,? +${time}${zone}| (?:gmt|utc))?$`));

// Node makes no date of a text with no digit, or with a strange word from its first number on.
const strangeWord = new RegExp(`(?:\\d.*?(?<![a-z])|^[^\\d]*?(?<![a-z])(?=[a-z]+\\d))(?!${months.join("|")}|(?:t|am|pm|${Object.keys(hoursWest).join("|")})(?![a-z]))[a-z]`);

const iso = /^(?!-000000)(\d{4}|[+-]\d{6})(-(0[1-9]|1[0-2])(-(0[1-9]|[12]\d|3[01]))?)?(T(([01]\d|2[0-3]):[0-5]\d(:[0-5]\d(\.\d{1,9})?)?|24:00(:00(\.0{1,9})?)?)(Z|[+-]([01]\d|2[0-3]):?[0-5]\d)?)?$/;

// Nor of one in the ISO form's shape that has a part out of range. Scripts rely on that to check their input.
const outOfRange = /^[1-9]\d{3}-\d\d-\d\d(T\d\d:\d\d| (?=2[5-9]|[3-9]|(\d\d:)+[6-9])\d\d:\d\d)(:\d\d(\.\d{1,9})?)?(Z|[+-]\d\d:?\d\d)?$/;

/** Gives undefined for the ISO form, which the engine reads rightly. */
export function parseDate(text: string): number | undefined {
  if (iso.test(text)) return undefined;
  const lower = text.toLowerCase().replace(/^[ \t\r\n]+|[ \t\r\n]+$/g, "");
  for (const format of formats) {
    const parts = format.exec(lower)?.groups;
    if (parts) return instant(parts);
  }
  if (!/\d/.test(text) || outOfRange.test(text) || (/^[ -'*-Za-z]*$/.test(text) && strangeWord.test(lower))) return NaN;
  return unsupported(`reading a date from ${JSON.stringify(text)}`);
}

function instant(parts: Record<string, string | undefined>): number {
  const n = (name: string) => Number(parts[name] ?? 0);
  const year = n("year") + (n("year") < 50 ? 2000 : n("year") < 100 ? 1900 : 0);
  const month = months.indexOf(parts.month!) + 1 || n("month");
  const day = Number(parts.day ?? 1);
  if (month < 1 || month > 12 || day < 1 || day > 31 || (parts.half && n("hour") > 12)) return NaN;
  const hour = parts.half ? (n("hour") % 12) + (parts.half === "pm" ? 12 : 0) : n("hour");
  const east = (parts.sign === "-" ? -1 : 1) * (60 * n("east") + n("eastMinutes")) - 60 * hoursWest[parts.zone ?? "z"]!;
  return Date.UTC(year, month - 1, day, hour, n("minute") - east, n("second"), Number(`${parts.fraction ?? ""}000`.slice(0, 3)));
}
