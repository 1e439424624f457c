// A real local cluster for the tests written in TypeScript, seen only as a user sees it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { afterAll, beforeAll } from "vitest";

export interface Node {
  name: string;
  kind: string;
  domain: string;
  url: string;
  lat: number;
  lon: number;
}

const binary = process.env.TAGALONG ?? "tagalong";

export class Cluster {
  dir = "";
  token = "";
  nodes: Node[] = [];

  node(name: string): Node {
    const node = this.nodes.find((node) => node.name === name);
    if (!node) throw new Error(`there is no node ${name}`);
    return node;
  }

  /** A regional's, which the tests leave running. */
  get url(): string {
    return this.nodes.find((node) => node.kind === "regional")?.url ?? "";
  }

  /** Runs a command on this cluster, and gives what it printed. */
  async run(...args: string[]): Promise<string> {
    return (await promisify(execFile)(binary, [...args, "--dir", this.dir])).stdout;
  }

  async admin<T>(method: string, path: string, body?: unknown): Promise<T> {
    const headers = { Authorization: `Bearer ${this.token}` };
    const response = await fetch(`${this.url}/v1/${path}`, { method, headers, body: JSON.stringify(body) });
    if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
    return response.json();
  }

  async tokenFor(player: string, seconds = 3600): Promise<string> {
    return (await this.admin<{ token: string }>("POST", "tokens", { player, ttl_s: seconds })).token;
  }

  async ownerOf(group: string): Promise<string> {
    return (await this.admin<{ owner: string }>("GET", `groups/${group}`)).owner;
  }

  /** Waits until `status` finds nothing wrong. */
  async settle(): Promise<void> {
    await this.run("status", "--wait", "90s");
  }
}

/** Runs `tagalong up` around the tests of a file. */
export function useCluster(city = "far-demo"): Cluster {
  const cluster = new Cluster();
  let stop = async () => {};
  beforeAll(async () => {
    cluster.dir = mkdtempSync(join(tmpdir(), "tagalong-cluster-"));
    const up = spawn(binary, ["up", "--city", city, "--dir", cluster.dir], { stdio: ["ignore", "ignore", "inherit"] });
    const ended = once(up, "exit");
    stop = async () => {
      up.kill();
      await ended;
      rmSync(cluster.dir, { recursive: true });
    };
    const file = join(cluster.dir, "cluster.json");
    while (!existsSync(file)) {
      if (await Promise.race([ended, setTimeout(50)])) throw new Error("the cluster did not start");
    }
    Object.assign(cluster, JSON.parse(readFileSync(file, "utf8")));
    cluster.nodes = (await cluster.admin<{ members: Node[] }>("GET", "members")).members;
    await cluster.settle();
  });
  afterAll(() => stop());
  return cluster;
}
