export const tokensOf = (session: string) => session.split(",").filter(Boolean);

export function receiptsIn(session: string): string {
  return tokensOf(session)
    .filter((token) => token.startsWith("~"))
    .join(",");
}

/** Updates a set of tokens. A reply's token covers those that its call carried, but not those of calls that ran beside it. */
export function advance(held: string, carried: string, got: string): string {
  const added = tokensOf(got);
  const covered = new Set([...added, ...tokensOf(carried)]);
  return [...tokensOf(held).filter((token) => !covered.has(token)), ...new Set(added)].join(",");
}
