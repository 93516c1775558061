// A node that loses its history and keeps its URL.
import { connect, createServer } from "node:net";
import { listenOnFreePort, startNode } from "./harness.js";

/** Starts a node behind a TCP proxy. resetNode replaces it with an empty one. */
export async function startResettableNode() {
  let node = await startNode("--allowed-origins=*");
  const proxy = createServer((client) => {
    const upstream = connect(node.port, "127.0.0.1").on("error", () => client.destroy());
    client.on("error", () => upstream.destroy()).pipe(upstream).pipe(client);
  });
  const resetNode = async () => {
    await node.stop();
    node = await startNode("--allowed-origins=*");
  };
  return { url: `http://127.0.0.1:${await listenOnFreePort(proxy)}`, resetNode };
}
