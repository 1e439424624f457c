// The game's login service, for development: whoever gives a name is that player.
// It alone holds the admin token. A real one would sign its own tokens, and publish its keys as a JWKS.

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import type { Plugin } from "vite";

export interface Mast {
  name: string;
  kind: string;
  metro: string;
  url: string;
  lat: number;
  lon: number;
}

/** The masts are those of the metro in which the game is played. */
export interface Login {
  token: string;
  masts: Mast[];
}

const tokenSeconds = 300;

async function admin<T>(path: string, body?: unknown): Promise<T> {
  const dir = process.env.TAGALONG_DIR ?? fileURLToPath(new URL("../../.tagalong", import.meta.url));
  const cluster: { token: string; nodes: Mast[] } = JSON.parse(await readFile(join(dir, "cluster.json"), "utf8"));
  const ask = async ({ url }: Mast) => {
    const response = await fetch(`${url}/v1/${path}`, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${cluster.token}` },
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error((await response.json()).detail);
    return response.json();
  };
  // Two are asked, so that players can log in while one is out.
  const regionals = cluster.nodes.filter((node) => node.kind === "regional").slice(0, 2);
  return Promise.any(regionals.map(ask)).catch((all) => Promise.reject(all.errors[0]));
}

async function logIn(player: string): Promise<Login> {
  if (!/^[^/]{1,24}$/u.test(player)) throw new Error('a name has 1 to 24 characters, and no "/"');
  const { token } = await admin<{ token: string }>("tokens", { player, ttl_s: tokenSeconds });
  const { members } = await admin<{ members: Mast[] }>("members");
  const [metro] = members.map((member) => member.metro).sort();
  const masts = members.filter((member) => member.metro === metro);
  return { token, masts: masts.map(({ name, kind, metro, url, lat, lon }) => ({ name, kind, metro, url, lat, lon })) };
}

/** Answers POST /login?player=NAME. */
export function login(): Plugin {
  return {
    name: "login",
    configureServer({ middlewares }) {
      middlewares.use("/login", (request, response) => {
        const player = new URLSearchParams(request.url?.split("?")[1]).get("player") ?? "";
        logIn(player).then(
          (login) => response.writeHead(200, { "Content-Type": "application/json" }).end(JSON.stringify(login)),
          (error) => response.writeHead(400, { "Content-Type": "text/plain; charset=utf-8" }).end(error.message),
        );
      });
    },
  };
}
