import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import tls, { type ConnectionOptions, type TLSSocket } from "node:tls";
import { promisify } from "node:util";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocketServer } from "ws";
import { createSocket } from "../src/transport/socket-node.js";
import { LINEAL_PATH } from "./support/server.js";

test("Node.js resumes a TLS session, only with the host that issued it", async () => {
  const directory = await mkdtemp(join(tmpdir(), "lineal-tls-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  await promisify(execFile)(`${LINEAL_PATH}-harness`, ["credentials", "--hosts", "127.0.0.1", directory]);
  const cert = await readFile(join(directory, "certificate.pem"));
  const server = createServer({ cert, key: await readFile(join(directory, "key.pem")) }).listen(0, "127.0.0.1");
  onTestFinished(() => void server.close());
  await once(server, "listening");
  const resumptions: boolean[] = [];
  new WebSocketServer({ server }).on("connection", (socket, request) => {
    resumptions.push((request.socket as TLSSocket).isSessionReused());
    socket.close();
  });
  // Node.js reads further authorities only when it starts.
  const { connect } = tls;
  const trust = vi
    .spyOn(tls, "connect")
    .mockImplementation((options: unknown) =>
      connect({ ...(options as ConnectionOptions), host: "127.0.0.1", ca: cert }),
    );
  onTestFinished(() => trust.mockRestore());

  for (const host of ["127.0.0.1", "127.0.0.1", "localhost"]) {
    const socket = createSocket(`wss://${host}:${(server.address() as AddressInfo).port}`, "lineal.v1");
    await new Promise((resolve) => {
      socket.addEventListener("close", resolve);
      socket.addEventListener("error", resolve);
    });
  }
  expect(resumptions, "the certificate is not valid for localhost").toEqual([false, true]);
});
