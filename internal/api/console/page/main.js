import * as api from "./api.js";
import { showCalls } from "./calls.js";
import { Chart } from "./chart.js";
import { Detail, moveItem } from "./detail.js";
import { button, byId, h, inputById, onSubmit, refill } from "./dom.js";
import { CityMap } from "./map.js";
import { count, faultOf, nameOf, percent } from "./words.js";

/** @import { Move, Node, Overview } from "./api.js" */

const pollEveryMs = 1000;
/** Nodes report a second once it is over, and their reports are gathered once a second. */
const reportLagSeconds = 2;
/** An answer that takes longer leaves the page showing old news. */
const staleAfterMs = 2000;
const minuteMs = 60_000;
const maxListedMoves = 40;
const maxOfferedNodes = 3;

/** @type {{at: number, moves: number, takeovers: number}[]} Moves come in bursts, so their rate is averaged over the last minute's reports. */
let moveRates = [];
const chart = new Chart();
/** @type {Detail} */
const detail = new Detail((marked) => map.mark(marked));
const map = new CityMap((node) => detail.choose({ node }));

/** @param {string} id @param {string} text */
const say = (id, text, tone = "") => Object.assign(byId(id), { textContent: text, className: tone });

/** @param {Overview} overview */
function showFigures({ nodes, budget_ms, time }) {
  const sum = (/** @type {(node: Node) => number} */ of) => nodes.reduce((total, node) => total + of(node), 0);
  const { calls, on_time } = chart.totalOfLast(10);
  const tone = on_time >= 0.99 * calls ? "good" : on_time >= 0.9 * calls ? "warn" : "bad";
  say("on-time", calls > 0 ? percent(on_time, calls) : "no calls", calls > 0 ? tone : "");
  say("calls", count(sum((node) => node.calls_per_s)));
  const at = Date.parse(time);
  moveRates = moveRates.filter((report) => Math.abs(at - report.at) < minuteMs);
  moveRates.push({ at, moves: sum((node) => node.moves_per_s), takeovers: sum((node) => node.takeovers_per_s ?? 0) });
  const perMinute = (/** @type {"moves" | "takeovers"} */ kind) =>
    count((60 * moveRates.reduce((total, report) => total + report[kind], 0)) / moveRates.length);
  say("move-rate", perMinute("moves"));
  say("takeover-rate", perMinute("takeovers"));
  say("groups", count(sum((node) => node.owned)));
  const up = sum((node) => Number(node.state === "up"));
  say("nodes-up", `${count(up)} of ${count(nodes.length)}`, up < nodes.length ? "warn" : "");
  say(
    "budget",
    `calls that their entry answered within ${budget_ms} ms, or by their function's own deadline; one that reached no entry is not counted`,
  );
}

/** @param {Overview} overview */
function showFaults({ nodes, crashing = [], closure }) {
  const closed = closure ? [h("p", "warn", "The game is closed to players.")] : [];
  const crashes = crashing.map((c) => {
    const list = () => showCalls({ function: c.function, outcome: "crashed" });
    const code = `${c.staged ? "the staged code of " : ""}version ${c.version}`;
    return h("p", "bad", button(`${c.function}.${c.method} crashes`, list), ` in ${code}: ${c.cause}`);
  });
  const faults = nodes.flatMap((node) => {
    const fault = faultOf(node);
    const choose = () => detail.choose({ node: node.name });
    return fault ? [h("span", fault.tone, button(`${node.name} ${fault.text}`, choose))] : [];
  });
  refill(byId("faults"), ...closed, ...crashes, ...(faults.length > 0 ? faults : [h("p", "dim", "Every node is up.")]));
}

/** @type {Node[]} As last heard. */
let known = [];

/** With its own node silent or cut off, the page knows nothing of the others but where they were. @param {string} trouble */
function offerOtherNodes(trouble) {
  const others = known
    .filter(
      ({ kind, url }) => kind === "regional" && /^https?:/.test(url) && URL.parse(url)?.origin !== location.origin,
    )
    .sort((a, b) => Number(b.state === "up") - Number(a.state === "up"))
    .slice(0, maxOfferedNodes)
    .map(({ name, url }) => h("p", "", Object.assign(h("a", "", name), { href: `${url}/console/` })));
  refill(byId("faults"), h("p", "bad", `Unknown: this node ${trouble}. These serve the console too:`), ...others);
}

/** @param {Move[]} moves */
function showMoves(moves) {
  const items = moves.slice(0, maxListedMoves).map((move) => {
    const title = button(nameOf(move.group), () => detail.choose({ group: move.group }));
    return moveItem(move, title, `${move.from} → ${move.to}: `);
  });
  refill(byId("moves"), ...(items.length > 0 ? items : [h("li", "dim", "No group has moved yet.")]));
}

/** @param {Overview} overview */
function show(overview) {
  [byId("login").hidden, byId("console").hidden] = [true, false];
  known = overview.nodes;
  if (known.some(({ name, state }) => name === overview.node && state === "cut_off")) {
    showBlindness("is cut off", "it hears no other");
    return;
  }
  byId("console").classList.remove("stale");
  say("link", "Live", "dim");
  chart.add(overview.seconds, Math.floor(Date.parse(overview.time) / 1000) - reportLagSeconds);
  map.show(overview, pollEveryMs);
  detail.refresh(overview.nodes);
  showFigures(overview);
  showFaults(overview);
  showMoves(overview.moves);
}

const showSilence = (/** @type {string} */ cause) => showBlindness("is not answering", cause);

/** @param {string} trouble @param {string} cause */
function showBlindness(trouble, cause) {
  const why = `This node ${trouble} (${cause}). Any other node serves the console too.`;
  byId("console").classList.add("stale");
  say("link", why, "bad");
  say("nodes-up", "unknown", "warn");
  offerOtherNodes(trouble);
  return why;
}

/** Gives the overview, or the error. The page says so if that takes long. */
async function poll() {
  const late = setTimeout(() => showSilence(`no answer in ${staleAfterMs / 1000} s`), staleAfterMs);
  const outcome = await api.overview(chart.since).catch((/** @type {Error} */ e) => e);
  clearTimeout(late);
  return outcome;
}

/** @param {string} why */
function askForToken(why) {
  [byId("login").hidden, byId("console").hidden] = [false, true];
  say("login-error", why, "bad");
  byId("token").focus();
}

/** Counts the changes of token. A loop that began under an earlier one ends. */
let logins = 0;

/** @param {string} token */
async function logIn(token) {
  const login = ++logins;
  api.token.set(token);
  if (!token) askForToken("");
  while (token && login === logins) {
    const due = new Promise((resolve) => setTimeout(resolve, pollEveryMs));
    // The cluster gathers an overview only while someone looks.
    const outcome = document.hidden ? undefined : await poll();
    if (login !== logins) return;
    if (outcome instanceof api.Denied) {
      api.token.set("");
      askForToken(`That is not the admin token: ${outcome.message}`);
      return;
    }
    if (outcome instanceof Error) {
      const why = showSilence(outcome.message);
      if (byId("console").hidden) askForToken(why);
    } else if (outcome) {
      show(outcome);
    }
    await due;
  }
}

/** A link may carry the token in its fragment, which no server is sent. It is erased at once. */
function start() {
  const linked = location.hash.match(/^#token=(.+)/)?.[1];
  history.replaceState(null, "", location.pathname);
  void logIn(linked ?? api.token.get());
}

onSubmit("login", () => {
  void logIn(inputById("token").value);
  inputById("token").value = "";
});
onSubmit("find-calls", () => showCalls({ player: inputById("player").value.trim() }));
byId("log-out").onclick = () => logIn("");
addEventListener("hashchange", start);
start();
