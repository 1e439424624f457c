// Prints Node's order of single characters, of each with and without a mark, of names, or of pairs of made-up texts. A text is a list of code points.
const [what, count, firstSeed] = process.argv.slice(2);
const sensitivities = ["base", "accent", "variant"];
const collators = [false, true].flatMap((numeric) => sensitivities.map((sensitivity) => new Intl.Collator("en", { sensitivity, numeric }).compare));
const text = (points) => String.fromCodePoint(...points);
const pointsOf = (text) => Array.from(text, (one) => one.codePointAt(0));
const range = (first, last) => Array.from({ length: last - first + 1 }, (_, i) => first + i);

const ordered = (a, b, under) => ({ a, b, orders: under.map((compare) => compare(text(a), text(b))) });

// The other planes are empty or private, and have their ends tried.
const characters = [...range(0, 0x40001), ...range(0xdfffc, 0xe1000), ...range(0xefffc, 0xf0001), ...range(0x10fffa, 0x10ffff)];
const sorted = characters.map((point) => text([point])).sort(collators[2]).map((one) => one.codePointAt(0));

let seed = Number(firstSeed);
const below = (n) => ((seed = (Math.imul(seed, 1103515245) + 12345) >>> 0), (seed >>> 8) % n);
const pick = (all) => all[below(all.length)];
const assigned = sorted.filter((point) => /[^\p{Cn}\p{Co}\p{Unified_Ideograph}\p{sc=Tangut}\p{sc=Hangul}]/u.test(text([point])));
const marks = assigned.filter((point) => /\p{Mn}/u.test(text([point])));
const digits = pointsOf("019٣𝟎𝟏𝟗𝟘𝟙𝟵𐒠𐒡𞥑");
const everyday = Array.from("aAlLzи 0129-'·ŁđßéйかｶﾞกเລເⅧ²①𝟏山田马馬😀⏳⏸’”\u05f3\u05f4₺₽ꞯاوي\u064e\u0654\ufffd\ud83d\u0301\u0306\u0323\u0335\u3099\u200d\ufe0f\u20e3", (one) => one.codePointAt(0));

// Texts of the same letters are ordered by their accents and variants.
const variants = new Map();
sorted.forEach((point, i) => {
  const alike = i > 0 && collators[0](text([sorted[i - 1]]), text([point])) === 0 ? variants.get(sorted[i - 1]) : [];
  variants.set(point, alike).get(point).push(point);
});
const vary = (points) => pointsOf(text(points).normalize(pick(["NFD", "NFKD"]))).map((point) => (below(2) ? point : pick(variants.get(point) ?? [point])));

// Characters are most apt to be misordered beside those of their block, and beside their neighbours in the order.
function pair() {
  const from = pick([assigned, assigned, assigned, sorted]);
  const at = below(from.length);
  const sources = [
    () => pick(digits),
    () => Math.min((from[at] & ~0x7f) + below(0x80), 0x10ffff),
    () => from[Math.min(at + below(8), from.length - 1)],
    () => pick(everyday),
    () => pick([pick(marks), 0x300 + below(0x70), pick(assigned), 0x4e00 + below(0x5200)]),
  ];
  const usual = pick(sources);
  const letters = Array.from({ length: 2 + below(4) }, () => (below(3) ? usual : pick(sources))());
  const times = below(50) ? 1 : pick([15, 30, 130]); // for long numbers, and piles of marks
  const word = (most) => Array.from({ length: below(most + 1) }, () => Array(pick([1, times])).fill(pick(letters))).flat();
  const [start, end] = [word(2), word(1)];
  const whole = () => pointsOf(text([...start, ...word(3), ...end]));
  const a = whole();
  const b = below(4) ? whole() : pointsOf(text(vary(a)));
  return ordered(a, b, collators);
}

// Each ideograph of the main block, and each sign that players like, starts a name or two. Neighbours in the order are the hardest pairs.
function names() {
  const signs = pointsOf("★♛꧁꧂༒ツ々〆・ー™$€₹₺₼₽₾₿ꞯǫʀq𐙚𖤐𓆩ღ'’\u05f3\u05f4אב😀🫶07﨑𠮷");
  const starts = [...range(0x4e00, 0x9fff), ...Array(50).fill(signs).flat()];
  const all = starts.flatMap((start) => [[start], [start, pick(starts), pick(signs)]]);
  all.sort((a, b) => collators[2](text(a), text(b)));
  return all.slice(1).map((b, i) => ordered(all[i], b, collators));
}

const lists = {
  names,
  characters: () => sorted.slice(1).map((b, i) => ordered([sorted[i]], [b], collators.slice(0, 3))),
  marks: () => assigned.flatMap((point) => [0x334, 0x64e, 0x323, 0x301].flatMap((mark) => [[point, mark], [mark, point]].map((b) => ordered([point], b, [collators[0], collators[1]])))),
  texts: () => Array.from({ length: count }, pair),
};
console.log(JSON.stringify(lists[what]()));
