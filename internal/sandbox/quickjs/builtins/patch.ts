export const host = (globalThis as any).__tagalong_host as {
  collate(a: string, b: string, options: number): number;
  /** Where it gives undefined, the engine's own parser reads the text. */
  setDateParser(parse: (text: string) => number | undefined): void;
  fail(message: string): void;
};

/** Replaces methods, and keeps them out of enumerations. */
export function patch(owner: object, methods: object): void {
  for (const [name, value] of Object.entries(methods)) Object.defineProperty(owner, name, { value, writable: true, configurable: true });
}

/** Fails the call even if the script catches this, since Node would have gone on with an answer. */
export function unsupported(what: string): never {
  const message = `${what} is not supported in a function`;
  host.fail(message);
  throw new RangeError(message);
}
