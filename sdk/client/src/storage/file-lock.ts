// SQLite's own POSIX lock ends when the process closes any descriptor of the file, as a copy does, and two
// simultaneous opens can both fail to get it. So the owner holds a flock on a separate file, as in the Go SDK.
// Node.js has no call for that, and each system needs another substitute.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, constants, openSync, statSync } from "node:fs";
import { createServer } from "node:net";
import { text } from "node:stream/consumers";
import { LinealError } from "../errors.js";

/** Makes open take a flock on macOS and the BSDs. */
const O_EXLOCK = 0x20;
/** Some versions of Node.js pad a shorter name to this length, and others do not. */
const ABSTRACT_SOCKET_NAME_LENGTH = 108;
const LOCKED_ERROR_CODES = ["EADDRINUSE", "EAGAIN"];

/** Returns the function that releases the lock. */
export async function lockFile(path: string): Promise<() => void> {
  try {
    if (process.platform === "win32") return await lockSocket(path);
    const isBsd = /darwin|bsd/.test(process.platform);
    const flags = constants.O_CREAT | constants.O_RDWR | (isBsd ? constants.O_NONBLOCK | O_EXLOCK : 0);
    const descriptor = openSync(`${path}-lock`, flags, 0o600);
    const result = isBsd ? "locked" : await runFlock(descriptor).catch(() => "unavailable");
    if (result === "locked") return () => closeSync(descriptor);
    closeSync(descriptor);
    if (result === "busy") throw Object.assign(new Error(`flock "${path}-lock": held by another`), { code: "EAGAIN" });
    return await lockSocket(path);
  } catch (cause) {
    if (!LOCKED_ERROR_CODES.includes((cause as NodeJS.ErrnoException).code ?? "")) throw cause;
    throw new LinealError("locked", `another store has the SQLite file "${path}" open`, { cause });
  }
}

/** The lock belongs to the open file, which the program shares with this process, so it outlasts the program. */
async function runFlock(descriptor: number): Promise<"locked" | "busy" | "unavailable"> {
  const child = spawn("flock", ["-x", "-n", "3"], { stdio: ["ignore", "ignore", "pipe", descriptor] });
  const [[exitCode], message] = await Promise.all([once(child, "close"), child.stderr && text(child.stderr)]);
  if (exitCode === 0) return "locked";
  return exitCode === 1 && !message ? "busy" : "unavailable";
}

/** The kernel grants the name once, but to any user, and on Linux once in each network namespace. */
async function lockSocket(path: string): Promise<() => void> {
  const { dev, ino } = statSync(path, { bigint: true });
  const name = `lineal-${dev}-${ino}`;
  const address =
    process.platform === "win32" ? `\\\\.\\pipe\\${name}` : `\0${name}`.padEnd(ABSTRACT_SOCKET_NAME_LENGTH, "-");
  // Without exclusive, the workers of node:cluster would share the socket.
  const server = createServer((socket) => socket.destroy()).listen({ path: address, exclusive: true });
  await once(server.unref(), "listening");
  return () => server.close();
}
