// What the page asks of the node that served it.

/**
 * @typedef {object} Node
 * @property {string} name
 * @property {"edge" | "regional"} kind
 * @property {string} url
 * @property {string} metro
 * @property {string} domain
 * @property {number} lat
 * @property {number} lon
 * @property {"active" | "draining"} standing
 * @property {"up" | "starting" | "cut_off" | "silent"} state
 * @property {number} owned
 * @property {number} seats
 * @property {number} calls_per_s
 * @property {number} moves_per_s
 * @property {number} [takeovers_per_s]
 * @property {number} cpu
 * @property {number} rss_bytes
 *
 * @typedef {{function: string, group: string}} GroupName
 * @typedef {{group: GroupName, at: string, from: string, to: string, reason: string}} Move
 * @typedef {{at: number, calls: number, on_time: number}} Second
 * @typedef {{function: string, method: string, version: number, staged?: boolean, crashes: number, cause: string}} Crashing
 * @typedef {{time: string, node: string, budget_ms: number, nodes: Node[], seconds: Second[], moves: Move[], crashing?: Crashing[], closure?: object}} Overview
 * @typedef {GroupName & {time: string, entry: string, method: string, caller: string, outcome: string, ms: number, cause?: string, path?: string[]}} LoggedCall
 *
 * @typedef {object} Group
 * @property {string} consistency
 * @property {string} owner
 * @property {string[]} replicas
 * @property {string} [backstop]
 * @property {string[]} copies
 * @property {number} moves
 * @property {number} bytes
 * @property {number} epoch
 * @property {number} version
 * @property {Move[]} recent_moves
 */

const answerWithinMs = 8000;

/** The token is not the admin's. */
export class Denied extends Error {}

/** The token lasts as long as the tab, and goes only to this node. */
export const token = {
  get: () => sessionStorage.getItem("token") ?? "",
  set: (/** @type {string} */ value) => sessionStorage.setItem("token", value.trim()),
};

/** @param {string} path @param {RequestInit} [init] */
async function request(path, init) {
  if (!/^[!-~]+$/.test(token.get())) throw new Denied("a token has only ASCII letters, digits and signs");
  const headers = { ...init?.headers, Authorization: `Bearer ${token.get()}` };
  const response = await fetch(`../v1/${path}`, { ...init, headers, signal: AbortSignal.timeout(answerWithinMs) });
  if (response.ok) return response;
  const { detail } = await response.json();
  throw response.status === 401 || response.status === 403 ? new Denied(detail) : new Error(detail);
}

/** @param {string[]} names */
function pathOf(...names) {
  if (names.some((name) => name === "." || name === "..")) {
    throw new Error('a browser cannot put the names "." and ".." in a URL: use tagalong inspect');
  }
  return names.map(encodeURIComponent).join("/");
}

/** @param {number} since @returns {Promise<Overview>} */
export async function overview(since) {
  return (await request(`overview?since=${since}`)).json();
}

/** @param {Record<string, string>} query @returns {Promise<{calls: LoggedCall[], silent?: string[]}>} */
export async function calls(query) {
  return (await request(`calls?${new URLSearchParams(query)}`)).json();
}

/** @param {GroupName} name @returns {Promise<Group>} */
export async function inspect(name) {
  return (await request(`groups/${pathOf(name.function, name.group)}`)).json();
}

/** The read methods of a function's newest version. @param {string} name */
export async function readMethods(name) {
  /** @type {{functions: {name: string, manifest: {methods: Record<string, {write?: boolean}>}}[]}} */
  const { functions } = await (await request("functions")).json();
  const methods = Object.entries(functions.findLast((f) => f.name === name)?.manifest.methods ?? {});
  return methods.filter(([method, { write }]) => !write && !method.startsWith("$")).map(([method]) => method);
}

/** A read in bulk doesn't draw the group to this node. @param {GroupName} name @param {string} method @param {string} argument */
export async function read(name, method, argument) {
  const path = `call/${pathOf(name.function, name.group, method)}`;
  return (await request(path, { method: "POST", body: argument, headers: { "Tagalong-Bulk": "1" } })).text();
}
