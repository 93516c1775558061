// SQLite's own POSIX lock ends when the process closes any descriptor of the file, as a copy does, and two
// simultaneous opens can both fail to get it. Node.js has no flock, so the owner holds another resource that
// the kernel grants once and releases with the process.
import { once } from "node:events";
import { closeSync, constants, openSync, statSync } from "node:fs";
import { createServer } from "node:net";
import { LinealError } from "../errors.js";

/** Makes open take a flock on macOS and the BSDs. */
const O_EXLOCK = 0x20;
/** Some versions of Node.js pad a shorter name to this length, and others do not. */
const ABSTRACT_SOCKET_NAME_LENGTH = 108;

/** Returns the function that releases the lock. */
export async function lockFile(path: string): Promise<() => void> {
  try {
    if (/darwin|bsd/.test(process.platform)) {
      const descriptor = openSync(`${path}-lock`, constants.O_CREAT | constants.O_NONBLOCK | O_EXLOCK, 0o600);
      return () => closeSync(descriptor);
    }
    const { dev, ino } = statSync(path, { bigint: true });
    const name = `lineal-${dev}-${ino}`;
    const address =
      process.platform === "win32" ? `\\\\.\\pipe\\${name}` : `\0${name}`.padEnd(ABSTRACT_SOCKET_NAME_LENGTH, "-");
    // Without exclusive, the workers of node:cluster would share the socket.
    const server = createServer((socket) => socket.destroy()).listen({ path: address, exclusive: true });
    await once(server.unref(), "listening");
    return () => server.close();
  } catch (cause) {
    const { code } = cause as NodeJS.ErrnoException;
    if (code !== "EADDRINUSE" && code !== "EAGAIN") throw cause;
    throw new LinealError("locked", `another store has the SQLite file "${path}" open`, { cause });
  }
}
