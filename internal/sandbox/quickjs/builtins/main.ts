// These files bring the engine's built-in functions into line with Node's. They run before the script.
import "./dates";
import "./locales";
import { patch, unsupported } from "./patch";

// The engine keeps no last match, and to keep one would slow every other.
for (const name of "$1 $2 $3 $4 $5 $6 $7 $8 $9 $_ $& $+ $` $' input lastMatch lastParen leftContext rightContext".split(" ")) {
  Object.defineProperty(RegExp, name, { get: () => unsupported(`RegExp.${name}`), set() {}, configurable: true });
}

patch(Math, {
  // The engine rounds after each part, so that the length of (6, 2, 3) isn't 7. This is Kahan's sum, scaled as Node scales it.
  hypot(...parts: number[]) {
    let [largest, sum, lost] = [0, 0, 0];
    for (let i = 0; i < parts.length; i++) {
      const size = (parts[i] = Math.abs(parts[i]!));
      if (size > largest) largest = size;
    }
    if (largest === Infinity) return largest;
    for (const size of parts) {
      const scaled = size / (largest || 1);
      const term = scaled * scaled - lost;
      lost = sum + term - sum - term;
      sum += term;
    }
    return Math.sqrt(sum) * largest;
  },
});

// The engine takes this old vowel for a final consonant that adds nothing, and drops it. It composes with nothing.
const [oldVowel, engineNormalize] = ["\u11a7", String.prototype.normalize];
patch(String.prototype, {
  normalize(this: string, ...form: [string?]) {
    const parts = String.prototype.concat.call(this).split(oldVowel);
    return parts.map((part) => engineNormalize.apply(part, form)).join(oldVowel);
  },
});

// The engine writes only the elements that move, so it wouldn't notice that a sorted array is frozen.
const engineSort = Array.prototype.sort;
patch(Array.prototype, {
  sort(this: unknown[], compare?: (a: unknown, b: unknown) => number) {
    const sorted = engineSort.call(this, compare);
    if (sorted.length > 1 && !Object.isExtensible(sorted) && Object.isFrozen(sorted)) throw new TypeError("a frozen array can't be sorted");
    return sorted;
  },
});

// Node keeps a target until the job ends, and no memory outlasts a call. The engine would drop it at once.
const targets: object[] = [];
patch(globalThis, {
  WeakRef: class WeakRef extends globalThis.WeakRef<object> {
    constructor(target: object) {
      super(target);
      targets.push(target);
    }
  },
});

// The bundler calls this within functions, so one that is made again from its text needs it too.
Object.defineProperty(globalThis, "__name", {
  value: (target: object, value: string) => Object.defineProperty(target, "name", { value, configurable: true }),
  configurable: true,
  writable: true,
});
