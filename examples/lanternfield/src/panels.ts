// The lists beside the map. Names come from other players, so they are only ever set as text.

import { colours, type Game } from "./game.js";

export const byId = <T extends HTMLElement>(id: string) => document.getElementById(id) as T;

function element(tag: string, ...children: (string | Node)[]): HTMLElement {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

const shown = new Map<string, string>();

/** Rebuilds a list only when its data has changed, so that a button stays under the pointer. */
function list<T>(id: string, items: T[], draw: (item: T) => Node): void {
  const data = JSON.stringify(items);
  if (shown.get(id) !== data) byId(id).replaceChildren(...items.map(draw));
  shown.set(id, data);
}

function figure(label: string, n: number, color: string): Node {
  const row = element("li", element("span", label), element("b", String(n)));
  row.style.color = color;
  return row;
}

export function drawPanels(game: Game): void {
  const { player, satchel, trip } = game;
  list("scores", [...game.scores], ([team, total]) => figure(team, total, team === game.team ? "#fff" : "#9a9fc0"));
  const held = Object.entries(colours).map(([name, colour]) => ({ name, colour, n: satchel[name] ?? 0 }));
  list("satchel", held, ({ name, n, colour }) => figure(name, n, colour));

  const { best, around } = game.city;
  const mine = around.findIndex((each) => each.player === player);
  const rows = around.slice(Math.max(mine - 1, 0), mine + 2);
  list("city", best && (rows[0]?.rank ?? 0) > 1 ? [{ rank: 1, ...best }, ...rows] : rows, (row) =>
    figure(`${row.rank.toLocaleString()}. ${row.player}`, row.points, row.player === player ? "#fff" : "#9a9fc0"),
  );

  const chosen = byId<HTMLSelectElement>("neighbours").value;
  const names = game.neighbours.map((other) => other.player).sort();
  list("neighbours", names, (name) => new Option(name, name, false, name === chosen));

  list("trades", [...game.trades], ([name, trade]) => {
    const button = (label: string, method: "accept" | "cancel") =>
      Object.assign(element("button", label), { onclick: () => game.answer(name, method) });
    const terms = `${trade.give_n} ${trade.give} for ${trade.want_n} ${trade.want}`;
    return trade.from === player
      ? element("li", `You offer ${trade.to} ${terms}`, button("Withdraw", "cancel"))
      : element("li", `${trade.from} offers ${terms}`, button("Accept", "accept"), button("Decline", "cancel"));
  });

  byId("online").textContent = `Online: ${game.online.join(", ")}`;
  const lastLine = byId("chat").lastChild;
  list("chat", game.chat, ({ from, text }) => element("li", `${from}: ${text}`));
  if (byId("chat").lastChild !== lastLine) byId("chat").scrollTop = byId("chat").scrollHeight;

  const network = trip && `You are on ${trip.entry}.\nYour satchel is on ${trip.node}, ${Math.round(trip.ms)} ms away.`;
  list(
    "network",
    [network ?? (game.offline ? "Your satchel is out of reach. Trying again…" : "Connecting…")],
    (text) => new Text(text),
  );
}
