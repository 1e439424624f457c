export const tokensOf = (session: string) => session.split(",").filter(Boolean);

/** Updates a set of tokens. A reply's token covers those that its call carried, but not those of calls that ran beside it. */
export function advance(held: string, carried: string, got: string): string {
  const added = tokensOf(got);
  const covered = new Set([...added, ...tokensOf(carried)]);
  return [...tokensOf(held).filter((token) => !covered.has(token)), ...new Set(added)].join(",");
}

/** Whether any of the tokens stands for writes that only a cut-off site may hold. */
export const namesSheet = (session: string) => session.includes(".");

/** Gives tokens that demand only what has been saved. */
export const withoutSheets = (session: string) => advance("", "", session.replace(/\.[^,]*/g, ""));
