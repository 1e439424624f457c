// Each case gives a list of lines, which must be the same as under Node. One that takes a seed is run with many.
import { early } from "./early.mjs";

export const rate = Math.max(5, 1);
export let count = rate;
export var old = "😀"; export const first = [old], second = [first];
export default [rate];
export function hoisted() {
  return 1;
}
export class Call {}
class Sword {
  static damage = 5;
  hit = () => Sword.damage;
}
const parse = () => {};
const quoted = `
  var text = 1`;

function several(seed, times, line) {
  const below = (n) => ((seed = (Math.imul(seed, 1103515245) + 12345) >>> 0), (seed >>> 8) % n);
  const pick = (...all) => all[below(all.length)];
  return Array.from({ length: times }, () => {
    try {
      return JSON.stringify(line(pick, below));
    } catch (error) {
      return error.name;
    }
  });
}

// Six requests wait for each generator, in every mix of the three kinds. Their answers come before the cases run.
const answers = [];
for (let mix = 0; mix < 3 ** 6; mix++) {
  const generator = (async function* () {
    yield await 1;
  })();
  for (let n = 0; n < 6; n++) {
    const note = (answer) => (answers[6 * mix + n] = JSON.stringify(answer));
    note("waiting");
    generator[["next", "return", "throw"][Math.floor(mix / 3 ** n) % 3]](n).then(note, note);
  }
}

export const cases = {
  requests: () => answers,
  early: () => [...early, quoted],
  weakly: () => [`${new WeakRef([1]).deref()}`, `${new WeakRef([])}`],
  names: () => [new Sword().constructor.name, Call.name, parse.name],

  order: (seed) =>
    several(seed, 100, (pick, below) => {
      const letters = pick("aAbZ 0019_-.", "eéÉèêëęě\u0301sßšśş", "lLłŁdđĐoOøØöóőaåäæœ", "иИйЙеёіїґгѓуў", "αάΑσςΣ", "あアかが山田가각", "اأبتة", "เกขา่", "a1$😀🙂🚀🔥🌶🤣🥰❤️👍🏽🟢⏸⏳", "Oo'‘’\"“”-", "019０１٠١१a", ["a", "山", "\ud83d", "\ud83e", "\ufffd"]);
      const name = () => Array.from({ length: below(4) }, () => pick(...letters)).join("");
      const locale = pick(undefined, [], "en-US", ["de-AT", "sv"], "fr", "it", "nl", "pt-BR", "id", "ms");
      const options = pick(undefined, { numeric: true }, { sensitivity: pick("base", "accent", "variant", undefined), numeric: pick(true, false) });
      const [a, b] = [name(), name()];
      return [a, b, locale, options, a.localeCompare(b, locale, options), a.toLocaleUpperCase(pick(undefined, "de")), a.toLocaleLowerCase(), a.normalize(pick("NFC", "NFKD"))];
    }),
  patterns: (seed) =>
    several(seed, 200, (pick, below) => {
      const text = (most, ...parts) => Array.from({ length: 1 + below(most) }, () => pick(...parts)).join("");
      const pattern = text(4, ..."aA-/&!~,.+|()]}{^$", "&&", "!!", "\\d", "\\-", "\\/", "{2}", "[a-z]", "[-]", "[!!]", "[\\w--a]", "[\\q{a-}]");
      const [flags, subject] = [pick("v", "v", "u", "", "i"), text(5, ..."aA1-/&!~,]}", "&&", "!!")];
      return [pattern, flags, subject, new RegExp(pattern, flags).exec(subject)];
    }),
  classes: (seed) =>
    several(seed, 200, (pick, below) => {
      const members = Array.from({ length: below(7) }, () => pick(..."---aafz.", "\\d", "\\s", "\\-"));
      const [pattern, flags] = [`${".?".repeat(below(4))}[${pick("", "^")}${members.join("")}]`, pick("", "", "i", "u")];
      return [pattern, flags, [..."-./1 Aabfgz"].filter(RegExp.prototype.test, new RegExp(pattern, flags))];
    }),
  numbers: (seed) =>
    several(seed, 100, (pick, below) => {
      const n = pick(1, -1) * pick(0, NaN, Infinity, 1.0005, 999.9995, 2.5, below(1e7), below(1e7) / 10 ** below(9), Number(`${below(999)}e${below(60) - 30}`));
      const options = pick(undefined, { minimumFractionDigits: pick(undefined, 0, 2, 5), maximumFractionDigits: pick(undefined, 0, 2, 20), useGrouping: pick(undefined, true, false) });
      const value = pick(n, n, -(BigInt(below(99)) ** 13n), [n, null, [1e4]], new Float64Array([n, 1e4]));
      return [`${value}`, options, value.toLocaleString(pick(undefined, "en", "en-US", "en-GB"), options)];
    }),
  dateFormats: (seed) =>
    several(seed, 50, (pick, below) => {
      const date = new Date(pick(NaN, 0, 432e5, below(1e7) * 345_678, (below(1e7) - 5e6) * 98_765_432));
      return [date.toLocaleString(), date.toLocaleDateString("en-US", { timeZone: "UTC" }), date.toLocaleTimeString("en"), `${date}`, date.toTimeString(), date.getTimezoneOffset()];
    }),
  dateSetters: (seed) =>
    several(seed, 50, (pick, below) => {
      const date = new Date(pick(1.8e12, 1.8e12, NaN));
      const name = pick("setYear", "setTime", `set${pick("", "UTC")}${pick("FullYear", "Month", "Date", "Hours", "Minutes", "Seconds", "Milliseconds")}`);
      const parts = Array.from({ length: below(4) }, () => pick(1, 40, -3, 2.5, NaN, undefined, Infinity, 1e20));
      return [name, `${parts}`, date[name](...parts), date.getTime()];
    }),
  dateTexts: (seed) =>
    several(seed, 300, (pick) => {
      const isoDay = pick("2027-01-07", "2027-02-31", "2027", "0050-03", "+002027-01-07", "-000001-01-07", "+275760-09-13");
      const isoTime = pick("18:30", "18:30:05", "18:30:05.1", "06:30:05.123456", "24:00:00.000") + pick("", "Z", "-05:00", "+0530");
      const day = pick("2027-01-07", "2027-00-10", "2027-01-32", "2027/1/7", "1/7/27", "13/1/2027", "7.1.2027", "Thu, 07 Jan 2027", "Thu Jan 07 2027", "January 7, 99", "7-Jan-2027", "May 2027");
      const time = pick("18:30", "18:30:05", "18:30:05.12", "06:30:05.123456", "6:30 PM", "12:00:00 am", "18:30 pm");
      const zone = pick("", "-05:00", "-0500", "+05", " +0530", " GMT-8", " GMT", " EST", " GMT+0100 (Central European Time)");
      const text = pick(isoDay, `${isoDay}T${isoTime}`, day, `${day} ${time}${zone}`, `${day}, ${time}${zone}`, pick("", "soon", "player1", "3 apples", "2027-01-07 18:30Z", "2027-01-07T25:00:00Z", "2027-13-07T18:30", "2027-01-07 18:61:00", "0198c0de-7e57"));
      return [text, Date.parse(text), new Date(text).getTime()];
    }),

  lengths: (seed) => several(seed, 100, (pick, below) => Math.hypot(...Array.from({ length: below(5) }, () => pick(6, 2, 3, 0, -below(99) / 7, below(1e6), pick(1, NaN, Infinity, 1e300, "4")))).toString()),
  ties: (seed) =>
    several(seed, 10, (pick, below) => {
      const scores = Array.from({ length: pick(2, 5, 20, 200) }, () => below(9));
      const by = pick((a, b) => (a > b ? -1 : 1), (a, b) => (a > b ? 1 : -1), (a, b) => (a < b ? -1 : 0), (a, b) => a > b, (a, b) => b - a);
      return [...pick(Array, Uint8Array).from(scores.keys())[pick("sort", "toSorted")]((a, b) => by(scores[a], scores[b]))];
    }),
  cutArrays: (seed) =>
    several(seed, 20, (pick, below) => {
      const bag = Object.assign([], { owner: "ann" });
      for (let n = pick(3, 20, 300); n > 0; n--) bag[below(1000)] = n;
      if (below(4) === 0) Object.defineProperty(bag, below(500), { value: 1, configurable: false });
      const length = pick(0, below(1000));
      return [below(2) ? Reflect.set(bag, "length", length) : Reflect.defineProperty(bag, "length", { value: length, writable: false }), bag.length, Object.keys(bag)];
    }),
  throws() {
    const later = [];
    const keep = (read) => {
      later.push(read);
      throw 0;
    };
    for (const i of [1, 2, 3]) {
      try {
        const j = i;
        keep(() => j);
      } catch {}
      try {
        for (const k of [10 * i]) keep(() => k);
      } catch {}
      try {
        for (let k = 20 * i; ; ) keep(() => k);
      } catch {}
      try {
        try {
          keep(() => i);
        } catch (error) {
          error = 30 * i;
          keep(() => error);
        }
      } catch {}
      try {
        try {
          throw { n: 40 * i };
        } catch ({ n, twice = 2 * n }) {
          keep(() => n + twice);
        }
      } catch {}
      try {
        class Pass {
          static n = i;
        }
        function n() {
          return Pass.n;
        }
        keep(() => n());
      } catch {}
    }
    return later.map((read) => `${read()}`);
  },
  frozen() {
    return [[1, 2], [2, 1], [1], []].map((array) => {
      try {
        return `${Object.freeze(array).sort()}`;
      } catch (error) {
        return error.name;
      }
    });
  },
  hangul() {
    const texts = ["\uac00\u11a7", "\u1100\u1161\u11a7\u11a8", "\u11a7\u0301e\u0301\uac00\u11a8", ""];
    return texts.flatMap((text) => [undefined, "NFC", "NFD", "NFKC", "NFKD"].map((form) => text.normalize(form)));
  },
  passes() {
    const later = [];
    let outer = 0;
    later.push(() => outer);
    for (let i = 0; i < 3; i++) {
      later.push(() => i);
      if (i !== 1) continue;
    }
    rows: for (let i = 0; i < 3; ) {
      later.push(() => i);
      for (let j = i++; ; j++) {
        later.push(() => j);
        try {
          if (j === 3) break;
          if (j > i) continue rows;
          continue;
        } finally {
          later.push(() => i + j);
        }
      }
    }
    for (; outer < 3; outer++) continue;
    return later.map((read) => `${read()}`);
  },
};
