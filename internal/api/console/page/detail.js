import * as api from "./api.js";
import { button, byId, h, inputById, onSubmit, refill } from "./dom.js";
import { bytes, clock, count, faultOf, nameOf, reasonOf } from "./words.js";

/** @import { Group, GroupName, Move, Node } from "./api.js" */

const maxShownCharacters = 20_000;

/** One line of a list of moves. @param {Move} move @param {string | Element} title @param {string} prefix */
export function moveItem(move, title, prefix) {
  const reason = reasonOf(move.reason);
  const item = h("li", "move", title, h("time", "", clock(new Date(move.at))), h("p", "dim", prefix + reason.text));
  item.style.setProperty("--reason", reason.colour);
  return item;
}

/** @param {Record<string, (string | Element)[]>} rows */
const facts = (rows) =>
  h("dl", "", ...Object.entries(rows).flatMap(([term, values]) => [h("dt", "", term), h("dd", "", ...values)]));

/** A pasted name has stray spaces. One that really ends in a space is typed in quotes. @param {string} text */
const typedName = (text) => text.trim().replace(/^"(.*)"$/s, "$1");

/** The panel about one group or one node. */
export class Detail {
  /** @type {{node?: string, group?: GroupName, asking?: boolean}} */
  #chosen = {};
  /** @type {Node[]} */
  #nodes = [];
  #mark;

  /** @param {(marked: import("./traffic.js").Marked) => void} mark */
  constructor(mark) {
    this.#mark = mark;
    byId("close").onclick = () => this.choose({});
    onSubmit("read", () => this.#read());
    onSubmit("search", () => {
      const query = typedName(inputById("query").value);
      const slash = query.indexOf("/");
      if (slash < 0) this.choose({ node: query });
      else this.choose({ group: { function: query.slice(0, slash), group: query.slice(slash + 1) } });
    });
  }

  /** @param {{node?: string, group?: GroupName}} chosen */
  choose(chosen) {
    this.#chosen = chosen;
    const title = chosen.group ? nameOf(chosen.group) : (chosen.node ?? "");
    byId("detail-name").textContent = title;
    byId("detail").hidden = !title;
    byId("read").hidden = byId("result").hidden = true;
    byId("facts").replaceChildren();
    this.#mark(chosen.node ? { node: chosen.node } : {});
    this.refresh(this.#nodes);
  }

  /** @param {Node[]} nodes */
  refresh(nodes) {
    this.#nodes = nodes;
    const { node, group, asking } = this.#chosen;
    if (node) refill(byId("facts"), this.#describeNode(node));
    if (group && !asking) void this.#inspect(group);
  }

  /** @param {GroupName} name */
  async #inspect(name) {
    const chosen = this.#chosen;
    chosen.asking = true;
    try {
      const group = await api.inspect(name);
      // Offered only once the group is known to exist, because a read would create it.
      const methods = byId("read").hidden ? await api.readMethods(name.function) : [];
      if (chosen !== this.#chosen) return;
      const scrolled = byId("facts").querySelector("ol")?.scrollTop ?? 0;
      refill(byId("facts"), ...this.#describeGroup(group));
      byId("facts").querySelector("ol")?.scrollTo(0, scrolled);
      this.#mark({ group });
      if (methods.length === 0) return;
      byId("method").replaceChildren(...methods.map((method) => new Option(method, method)));
      byId("read").hidden = false;
    } catch (error) {
      if (chosen === this.#chosen) byId("facts").replaceChildren(h("p", "bad", /** @type {Error} */ (error).message));
    } finally {
      chosen.asking = false;
    }
  }

  async #read() {
    const chosen = this.#chosen;
    if (!chosen.group) return;
    const { value: method } = inputById("method");
    const text = await api.read(chosen.group, method, inputById("argument").value).catch(String);
    if (chosen !== this.#chosen) return;
    const more = text.length - maxShownCharacters;
    byId("result").textContent = more > 0 ? `${text.slice(0, -more)}… and ${count(more)} more characters` : text;
    byId("result").hidden = false;
  }

  /** @param {Group} group */
  #describeGroup(group) {
    const link = (/** @type {string} */ node) => button(node, () => this.choose({ node }));
    const moves = group.recent_moves.toSorted((a, b) => Date.parse(b.at) - Date.parse(a.at));
    return [
      facts({
        State: [`${group.consistency}, ${bytes(group.bytes)}, version ${count(group.version)}`],
        Owner: [h("span", "warn", link(group.owner))],
        Replicas: group.replicas.map(link),
        ...(group.backstop && { Backstop: [link(group.backstop)] }),
        ...(group.copies.length > 0 && { Copies: group.copies.map(link) }),
        Moves: [count(group.moves)],
      }),
      h("ol", "", ...moves.map((move) => moveItem(move, `${move.from} → ${move.to}`, ""))),
    ];
  }

  /** @param {string} name */
  #describeNode(name) {
    const node = this.#nodes.find((node) => node.name === name);
    if (!node) return h("p", "bad", "No node has this name. A group is written function/group.");
    const fault = faultOf(node);
    return facts({
      State: [h("span", fault?.tone ?? "good", fault?.text ?? "up")],
      Place: [`${node.kind} in ${node.metro}, domain ${node.domain}`],
      ...(node.state !== "silent" && {
        Calls: [`${count(node.calls_per_s)} a second`],
        Groups: [`owns ${count(node.owned)}, votes in ${count(node.seats)}`],
        Process: [`${node.cpu.toFixed(2)} cores, ${bytes(node.rss_bytes)}`],
      }),
    });
  }
}
