import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { Client } from "@tagalong/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocketServer } from "ws";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";

const cluster = useCluster();

test("a client leaves an entry that diverts it, and comes back", async () => {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket) =>
    socket.send(Uint8Array.of(129, 7, 4, ...Buffer.from("slow"), 1, 0)),
  );
  const divert = (own: number) => {
    for (const socket of server.clients) socket.send(Uint8Array.of(134, 2, own, 0));
  };
  await once(server, "listening");
  const client = await Client.connect({ urls: [cluster.url], token: cluster.token });
  onTestFinished(async () => {
    await client.close();
    server.close();
  });
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  client.setEntries([{ name: "slow", url }, { url: cluster.url }]);
  await expect.poll(() => client.entry).toBe("slow");
  divert(100);
  await expect.poll(() => client.entry).not.toBe("slow");
  divert(0);
  await expect.poll(() => client.entry).toBe("slow");
});
