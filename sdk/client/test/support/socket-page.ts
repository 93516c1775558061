// A TestPage for the browsers that Playwright cannot drive. A WebDriver session may run only one command
// at a time, so scripts reach each tab through a WebSocket, and a blocked tab does not block the others.
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import { type WebSocket, WebSocketServer } from "ws";
import type { TestPage } from "./browser.js";
import { listenOnLoopback } from "./server.js";

const CONNECT_FUNCTION = `(url) => {
  const socket = new WebSocket(url);
  const send = (name, value) => socket.send(JSON.stringify({ name, value }));
  addEventListener("error", (event) => send("pageerror", event.message));
  addEventListener("unhandledrejection", (event) => send("pageerror", String(event.reason)));
  socket.onmessage = async ({ data }) => {
    const { name, expression } = JSON.parse(data);
    try {
      send(name, { result: await (0, eval)(expression) });
    } catch (error) {
      send(name, { error: String(error) });
    }
  };
}`;

export interface TabDriver {
  navigate(url: string): Promise<unknown>;
  reload(): Promise<unknown>;
  runScript(script: string): Promise<unknown>;
  close(): Promise<void>;
}

export function createSocketPage(driver: TabDriver): TestPage {
  const events = new EventEmitter();
  let socket: WebSocket;
  let callCount = 0;
  let closing: Promise<void> | undefined;
  async function connectSocket(): Promise<void> {
    const server = createServer();
    const connected = once(new WebSocketServer({ server }), "connection");
    await driver.runScript(`(${CONNECT_FUNCTION})("${(await listenOnLoopback(server)).replace("http", "ws")}")`);
    [socket] = await connected;
    server.close();
    socket.on("message", (data) => {
      const { name, value } = JSON.parse(String(data));
      events.emit(name, value);
    });
  }
  return {
    on: (name, listener) => events.on(name, listener),
    goto: (url) => driver.navigate(url).then(connectSocket),
    reload: () => driver.reload().then(connectSocket),
    close: () => (closing ??= driver.close()),
    async evaluate(callback, argument) {
      const name = `call ${++callCount}`;
      socket.send(JSON.stringify({ name, expression: `(${callback})(${JSON.stringify(argument)})` }));
      const [{ result, error }] = await once(events, name);
      if (error) throw new Error(error);
      return result;
    },
  };
}
