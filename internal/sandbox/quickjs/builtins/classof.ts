// This stands in for the function by which core-js's structuredClone tells an object's kind. That one trusts Symbol.toStringTag, which any class may set.

const kinds = new Map<unknown, string>([[Object.getPrototypeOf(async function* () {}).prototype, "AsyncGenerator"]]);
for (const name of Object.getOwnPropertyNames(globalThis)) {
  const prototype = Reflect.get(globalThis, name)?.prototype;
  if (prototype && !/.Error$/.test(name)) kinds.set(prototype, name);
}

module.exports = (value: unknown): string => {
  const tag = Object.prototype.toString.call(value).slice(8, -1);
  if (typeof value !== "object" || value === null || !(Symbol.toStringTag in value)) return tag;
  let prototype = Object.getPrototypeOf(value);
  while (prototype !== null && !kinds.has(prototype)) prototype = Object.getPrototypeOf(prototype);
  return kinds.get(prototype) ?? (tag === "Module" ? tag : "Object");
};
