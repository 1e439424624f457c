// Each case runs in Node and in the sandbox, which must agree.

const urls = [
  "https://user:pw@EXAMPLE.com:443/a/../b/./c d?x=1&y=é#frag ment",
  "http://münchen.de/straße",
  "http://日本語。ＪＰ",
  "http://0x7f.1/",
  "http://[::ffff:1.2.3.4]:80",
  "file:///C|/x",
  "mailto:ann@example.com",
  "game://lobby/%zz?\ud800",
  "  https:\\\\example.com\\a\t\n",
  "https://example.com:65536",
  "http://a b/",
  "//no.scheme",
  "",
];

function attempt(run: () => unknown): unknown {
  try {
    return run();
  } catch (error) {
    return `throws ${(error as Error).name}`;
  }
}

const bytes = (...all: number[]) => new Uint8Array(all);

export const cases: Record<string, () => unknown> = {
  parts: () =>
    urls.map((text) =>
      attempt(() => {
        const { href, origin, host, pathname, search, hash, username } = new URL(text);
        return [href, origin, host, pathname, search, hash, username];
      }),
    ),
  relative: () => urls.map((text) => attempt(() => new URL(text, "https://example.com/a/b?c").href)),
  canParse: () => urls.map((text) => URL.canParse(text)),
  newerQuery() {
    const query = new URLSearchParams("a=1&a=2");
    query.delete("a", "1");
    return [`${query}`, query.has("a", "1")];
  },
  setters() {
    const url = new URL("https://example.com");
    url.pathname = "a b/é";
    url.port = "8080x";
    url.searchParams.append("q", "a&b=c +😀");
    return [JSON.stringify(url), `${url}`, url instanceof URL];
  },
  query() {
    const query = new URLSearchParams("?b=2&a=%C3%A9+x&b=%FF&=&c");
    query.sort();
    return [[...query], query.getAll("b"), query.size, `${query}`, `${new URLSearchParams({ n: "1", ü: "&" })}`];
  },
  encode() {
    const into = new Uint8Array(4);
    return [[...new TextEncoder().encode("aé€😀\ud800")], new TextEncoder().encodeInto("a€€", into), [...into]];
  },
  decode: () => [
    new TextDecoder().decode(bytes(0xef, 0xbb, 0xbf, 0x61, 0xff, 0xe2, 0x82)),
    new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes(0xef, 0xbb, 0xbf).buffer),
    attempt(() => new TextDecoder("utf-8", { fatal: true }).decode(bytes(0xc0, 0xa2))),
    new TextDecoder("utf-16le").decode(bytes(0x3d, 0xd8, 0, 0xde)),
    new TextDecoder("latin1").decode(bytes(0xe9)),
    attempt(() => new TextDecoder("nonsense")),
  ],
  // UTF-8 takes a short way where it can.
  oddBytes() {
    const odd = [0, 0x25, 0x41, 0x80, 0xa0, 0xbb, 0xbf, 0xc0, 0xc3, 0xe2, 0xed, 0xef, 0xf0, 0xf4];
    const decoder = new TextDecoder();
    return odd.flatMap((a) =>
      odd.flatMap((b) =>
        [0x41, 0x80, 0xbf].map((c) => decoder.decode(bytes(9, a, b, c, 0x80).subarray(1, 4 + (a >> 4 === 15 ? 1 : 0)))),
      ),
    );
  },
  encodeAnything: () =>
    [undefined, null, 7, "", "%u0041%41+", "\udc00\ud800"].map((text) => [...new TextEncoder().encode(text as string)]),
  stream() {
    const decoder = new TextDecoder();
    return [decoder.decode(bytes(0xe2, 0x82), { stream: true }), decoder.decode(bytes(0xac))];
  },
  long: () => new TextDecoder().decode(new TextEncoder().encode("é😀x".repeat(20_000))) === "é😀x".repeat(20_000),
  cloneKinds() {
    const source = {
      at: new Date(5),
      re: /a/gi,
      map: new Map([[1, { a: 2 }]]),
      set: new Set([-0, NaN]),
      big: 2n ** 70n,
      none: undefined,
    };
    const { at, re, map, set, big, ...rest } = structuredClone(source);
    return [
      +at,
      `${re}`,
      [...map],
      map.get(1) !== source.map.get(1),
      [...set].map(String),
      `${big}`,
      Object.keys(rest),
    ];
  },
  cloneCycles() {
    const shared = [1];
    const source: Record<string, unknown> = { a: shared, b: shared };
    source.self = source;
    const copy = structuredClone(source);
    return [copy.self === copy, copy.a === copy.b, copy.a !== shared];
  },
  cloneClass() {
    class Sword {
      edge = 3;
      swing() {}
    }
    const copy = structuredClone(new Sword());
    return [copy instanceof Sword, copy, Object.keys(structuredClone(JSON.parse('{"__proto__":1}')))];
  },
  cloneTagged() {
    const tagged = (base: new () => object, tag: string) =>
      new (class extends base {
        edge = 3;
        get [Symbol.toStringTag]() {
          return tag;
        }
      })();
    const sources = [
      tagged(Object, "Sword"),
      tagged(Object, "Map"),
      tagged(Map, "Bag"),
      tagged(Array, "Row"),
      tagged(RangeError, "Fault"),
      Math,
    ];
    return structuredClone(sources).map((copy) => [copy.constructor.name, copy instanceof Error || Object.keys(copy)]);
  },
  cloneIterators: () =>
    [[].values(), (async function* () {})()].map((part) => attempt(() => structuredClone({ part }))),
  cloneError() {
    const copy = structuredClone(new RangeError("far", { cause: [1] }));
    return [copy instanceof RangeError, copy.message, copy.cause];
  },
  cloneBytes() {
    const { buffer } = bytes(1, 2, 3, 4);
    const copy = structuredClone({ buffer, part: new Uint8Array(buffer, 1, 2), view: new DataView(buffer, 2) });
    return [copy.part.buffer === copy.buffer, [...copy.part], copy.view.getUint8(0), copy.buffer !== buffer];
  },
  cloneHoles: () => Object.keys(structuredClone(Object.assign(new Array(3), { 1: 1, extra: 2 }))),
  cloneRefusals: () =>
    [() => {}, Symbol(), new WeakMap(), Promise.resolve()].map((part) => attempt(() => structuredClone({ part }))),
};
