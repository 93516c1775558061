import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { createServer } from "node:net";
import { basename, dirname, join } from "node:path";
import Database from "better-sqlite3";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { memoryStorage, sqliteStorage } from "../src/index.js";
import { openSqliteFile, sqliteFileStorage } from "../src/node.js";
import { lockFile } from "../src/storage/file-lock.js";
import { loadSystemLocks } from "../src/storage/system-locks.js";
import { openAsyncDriver } from "./support/async-driver.js";
import { createTemporaryPath, openDevice } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { REPOSITORY_DIRECTORY } from "./support/server.js";

const openFile = (path: string) => openDevice("store", undefined, { storage: sqliteFileStorage(path) });

/** Returns "opened" or the error's code. */
function openInOtherProcess(path: string): string {
  const script = `
    import { openStore } from "@lineal/client";
    import { sqliteFileStorage } from "@lineal/client/node";
    const opening = openStore({ storeId: "store", server: { urls: [] }, storage: sqliteFileStorage(process.argv[1]) });
    process.stdout.write(await opening.then((store) => store.close()).then(() => "opened", (error) => error.code));`;
  return execFileSync(process.execPath, ["--input-type=module", "--eval", script, path], {
    cwd: REPOSITORY_DIRECTORY,
    encoding: "utf8",
  });
}

// The open file has 1 pending event, and the closed one with the suffix .backup has 2.
test.each<[string, (path: string) => void, Record<string, number>]>([
  ["directory is deleted", (path) => fs.rmSync(dirname(path), { recursive: true }), { "": 0 }],
  ["directory is renamed", (path) => fs.renameSync(dirname(path), `${dirname(path)}.old`), {}],
  ["database is deleted", (path) => fs.rmSync(path), { "": 0 }],
  ["database is renamed", (path) => fs.renameSync(path, `${path}.old`), { "": 0, ".old": 1 }],
  ["database is replaced", (path) => fs.renameSync(`${path}.backup`, path), { "": 2 }],
  ["database is overwritten", (path) => fs.copyFileSync(`${path}.backup`, path), {}],
  ["WAL is deleted", (path) => fs.rmSync(`${path}-wal`), { "": 1 }],
  ["lock file is deleted", (path) => fs.rmSync(`${path}-lock`), { "": 1 }],
  ["WAL is truncated", (path) => fs.truncateSync(`${path}-wal`), {}],
])("a commit fails after the %s", async (_, changeFiles, expectedCountBySuffix) => {
  const path = createTemporaryPath("app/store.db");
  const [backup, store] = [await openFile(`${path}.backup`), await openFile(path)];
  await backup.commitAll(createNotes(2));
  await backup.close();
  await store.commitAll(createNotes(1));

  changeFiles(path);
  const expected = { code: "storage", message: expect.stringContaining("while the store was open") };
  await expect(store.commitAll(createNotes(1))).rejects.toMatchObject(expected);
  expect(store.getStatus().state).toBe("stopped");
  await expect(store.close()).rejects.toMatchObject(expected);
  for (const [suffix, expectedCount] of Object.entries(expectedCountBySuffix))
    expect((await openFile(path + suffix)).getStatus().pendingCount, suffix).toBe(expectedCount);
});

/** Returns a closed file, and the function that writes its current content over it again. */
async function prepareOverwrite() {
  const path = createTemporaryPath();
  await (await openFile(path)).close();
  const content = fs.readFileSync(path);
  const overwriteFile = () => {
    fs.writeFileSync(path, content);
    // The clock of a file system may be too coarse to tell this write from the last one.
    fs.utimesSync(path, 1, 1);
  };
  return { path, overwriteFile };
}

async function expectFailedTransaction(path: string, overwriteFile: () => void): Promise<void> {
  const driver = await openSqliteFile(path);
  let insertCount = 0;
  const storage = sqliteStorage(() => ({
    close: () => driver.close(),
    execute(sql, parameters) {
      if (sql.startsWith('INSERT INTO "pending"') && ++insertCount > 1) overwriteFile();
      return driver.execute(sql, parameters);
    },
  }));
  const store = await openDevice("store", undefined, { storage });
  // The WAL is empty before the first commit.
  await store.commitAll(createNotes(1));
  await expect(store.commitAll(createNotes(1))).rejects.toThrow("modified by another writer");
}

test("a commit fails if the database is overwritten during its transaction", async () => {
  const { path, overwriteFile } = await prepareOverwrite();
  await expectFailedTransaction(path, overwriteFile);
});

test("a commit fails if only the WAL is truncated during its transaction", async () => {
  const path = createTemporaryPath();
  await expectFailedTransaction(path, () => fs.truncateSync(`${path}-wal`));
});

test("a transaction that only reads fails if the WAL is truncated during it", async () => {
  const path = createTemporaryPath();
  const driver = await openSqliteFile(path);
  const store = await openDevice("store", undefined, { storage: sqliteStorage(() => driver) });
  await store.commitAll(createNotes(1));
  expect(() => {
    void driver.execute("BEGIN EXCLUSIVE", []);
    fs.truncateSync(`${path}-wal`);
    void driver.execute("COMMIT", []);
  }).toThrow("modified by another writer");
});

describe.each(["before", "after"])("%s SQLite writes a commit to the WAL", (time) => {
  test.each<[string, (walPath: string, earlierContent: Buffer) => void]>([
    ["an earlier copy", (walPath, earlierContent) => fs.writeFileSync(walPath, earlierContent)],
    ["another database's longer WAL", (walPath) => fs.copyFileSync(walPath.replace(/-wal$/, ".other-wal"), walPath)],
    [
      "one changed byte in its first page",
      (walPath) => {
        const content = fs.readFileSync(walPath);
        fs.writeFileSync(walPath, content.fill(content.readUInt8(1000) ^ 1, 1000, 1001));
      },
    ],
  ])("an overwrite with %s fails that commit", async (_, overwriteWal) => {
    const path = createTemporaryPath();
    const [store, otherStore] = [await openFile(path), await openFile(`${path}.other`)];
    for (let index = 0; index < 5; index++) await otherStore.commitAll(createNotes(1));
    const earlierContent = fs.readFileSync(`${path}-wal`);
    await store.commitAll(createNotes(1));
    const { exec } = Database.prototype;
    const spy = vi.spyOn(Database.prototype, "exec").mockImplementation(function (this: unknown, source) {
      if (source === "COMMIT" && time === "before") overwriteWal(`${path}-wal`, earlierContent);
      const result = exec.call(this as Database.Database, source);
      if (source === "COMMIT" && time === "after") overwriteWal(`${path}-wal`, earlierContent);
      return result;
    });
    onTestFinished(() => spy.mockRestore());
    await expect(store.commitAll(createNotes(1))).rejects.toThrow('-wal" was modified by another writer');
  });
});

test("the WAL is reused", async () => {
  const path = createTemporaryPath();
  const store = await openFile(path);
  for (let index = 0; index < 300; index++) await store.commitAll(createNotes(1));
  expect(fs.statSync(`${path}-wal`).size).toBeLessThan(1 << 20);
});

async function expectFailureAfterOverwrite(
  time: "before" | "after",
  prepareFiles?: (path: string) => Promise<void>,
): Promise<void> {
  const { path, overwriteFile } = await prepareOverwrite();
  await prepareFiles?.(path);
  const store = await openFile(path);
  const { pragma } = Database.prototype;
  const spy = vi.spyOn(Database.prototype, "pragma").mockImplementation(function (this: unknown, source) {
    const isCheckpoint = source === "wal_checkpoint(PASSIVE)";
    // With prepareFiles, only the first checkpoint has an overwrite.
    if (isCheckpoint && prepareFiles) spy.mockRestore();
    if (isCheckpoint && time === "before") overwriteFile();
    const result = pragma.call(this as Database.Database, source);
    if (isCheckpoint && time === "after") overwriteFile();
    return result;
  });
  onTestFinished(() => spy.mockRestore());
  const commitNotes = async () => {
    for (let index = 0; index < 100; index++) await store.commitAll(createNotes(1));
  };
  await expect(commitNotes()).rejects.toThrow("modified by another writer");
}

test("a commit fails if the database is overwritten at the end of a checkpoint of the WAL", () =>
  expectFailureAfterOverwrite("after"));

test("a commit fails if the database is overwritten at the start of a checkpoint of the WAL", () =>
  expectFailureAfterOverwrite("before"));

/** Leaves a marker in the WAL, as a crash can. */
async function prepareCrashedFiles(path: string): Promise<void> {
  const commitNote = async () => {
    const store = await openFile(path);
    await store.commitAll(createNotes(1));
    return store;
  };
  await (await commitNote()).close();
  const store = await commitNote();
  const contents = [path, `${path}-wal`].map((filePath) => [filePath, fs.readFileSync(filePath)] as const);
  await store.close();
  for (const [filePath, content] of contents) fs.writeFileSync(filePath, content);
}

test("a commit fails if the database is overwritten at the start of the first checkpoint after a crash", () =>
  expectFailureAfterOverwrite("before", prepareCrashedFiles));

// A failed sync leaves frames that only a new write brings from the page cache to the disk.
test("a recovered WAL is written again before its first checkpoint", async () => {
  const path = createTemporaryPath();
  await prepareCrashedFiles(path);
  const content = fs.readFileSync(`${path}-wal`);
  fs.utimesSync(`${path}-wal`, 1, 1);
  const { pragma } = Database.prototype;
  const observed: boolean[] = [];
  const spy = vi.spyOn(Database.prototype, "pragma").mockImplementation(function (this: unknown, source) {
    if (source === "wal_checkpoint(PASSIVE)")
      observed.push(fs.statSync(`${path}-wal`).mtimeMs > 1000 && fs.readFileSync(`${path}-wal`).equals(content));
    return pragma.call(this as Database.Database, source);
  });
  onTestFinished(() => spy.mockRestore());
  await openFile(path);
  expect(observed[0]).toBe(true);
});

test("with another driver, no commit continues a recovered WAL", async () => {
  const path = createTemporaryPath();
  await prepareCrashedFiles(path);
  const readSalt = () => fs.readFileSync(`${path}-wal`).readBigUInt64BE(16);
  const recoveredSalt = readSalt();
  const store = await openDevice("store", undefined, { storage: sqliteStorage(() => openAsyncDriver(path)) });
  await store.commitAll(createNotes(1));
  expect(readSalt()).not.toBe(recoveredSalt);
  expect(store.getStatus().pendingCount).toBe(3);
});

function failNextCheckpoint(): void {
  const { pragma } = Database.prototype;
  const spy = vi.spyOn(Database.prototype, "pragma").mockImplementation(function (this: unknown, source) {
    if (source !== "wal_checkpoint(PASSIVE)") return pragma.call(this as Database.Database, source);
    spy.mockRestore();
    throw new Database.SqliteError("database or disk is full", "SQLITE_FULL");
  });
  onTestFinished(() => spy.mockRestore());
}

async function removeMarkers(path: string): Promise<void> {
  new Database(path).exec("DROP TABLE checkpoint_marker_0; DROP TABLE checkpoint_marker_1").close();
}

test("a commit fails if the database is overwritten at the start of the first checkpoint after an upgrade", () =>
  expectFailureAfterOverwrite("before", removeMarkers));

test.each([
  ["a crash", prepareCrashedFiles, 2],
  ["an upgrade", removeMarkers, 0],
])(
  "after %s, a file is read-only if its first checkpoint fails on a full disk",
  async (_, prepareFiles, pendingCount) => {
    const { path } = await prepareOverwrite();
    await prepareFiles(path);
    failNextCheckpoint();
    const store = await openFile(path);
    expect(store.getStatus()).toMatchObject({ pendingCount });
    const expected = { code: "storage", message: expect.stringContaining("free disk space") };
    await expect(store.commitAll(createNotes(1))).rejects.toMatchObject(expected);
    await store.close().catch(() => {});
    const reopened = await openFile(path);
    await reopened.commitAll(createNotes(1));
    expect(reopened.getStatus()).toMatchObject({ pendingCount: pendingCount + 1 });
  },
);

describe.runIf(process.platform === "linux")("on Linux", () => {
  async function openBesideForeignSocket(): Promise<void> {
    const path = createTemporaryPath();
    await (await openFile(path)).close();
    const { dev, ino } = fs.statSync(path, { bigint: true });
    const server = createServer().listen(`\0lineal-${dev}-${ino}`.padEnd(108, "-"));
    onTestFinished(() => void server.close());
    await once(server, "listening");
    expect((await openFile(path)).getStatus().state).toBe("offline");
  }

  test("the lock is a flock, which no network namespace confines", async () => {
    const path = createTemporaryPath();
    const store = await openFile(path);
    fs.cpSync(dirname(path), createTemporaryPath("copy"), { recursive: true });
    const runFlock = () => spawnSync("flock", ["-n", `${path}-lock`, "true"]).status;
    expect(runFlock()).toBe(1);
    await store.close();
    expect(runFlock()).toBe(0);
  });

  test("a process without access to the file cannot block its opening", openBesideForeignSocket);

  test("an open fails if the file system has no lock that survives a copy", async () => {
    const locks = await loadSystemLocks();
    const { convertRecordLock } = locks;
    // The call fails with EINVAL for a negative offset too.
    const spy = vi.spyOn(locks, "convertRecordLock").mockImplementation((path) => convertRecordLock(path, -1));
    onTestFinished(() => spy.mockRestore());
    const expected = { code: "storage", message: expect.stringContaining("fcntl(F_OFD_SETLK) failed with EINVAL") };
    await expect(openFile(createTemporaryPath())).rejects.toMatchObject(expected);
  });

  test("a closed file opens while a child process still has its descriptors", async () => {
    const path = createTemporaryPath();
    const store = await openFile(path);
    const descriptors = fs.readdirSync("/proc/self/fd").filter((name) => {
      const linkPath = `/proc/self/fd/${name}`;
      return fs.existsSync(linkPath) && fs.readlinkSync(linkPath).startsWith(fs.realpathSync(path));
    });
    // The child of another thread has them between its fork and its exec.
    const child = spawn("cat", { stdio: ["pipe", "ignore", "ignore", ...descriptors.map(Number)] });
    onTestFinished(() => void child.kill());
    await store.close();
    expect((await openFile(path)).getStatus().state).toBe("offline");
  });
});

test("the lock for Windows has one owner, and uses only an empty file", async () => {
  const spy = vi.spyOn(process, "platform", "get").mockReturnValue("win32");
  onTestFinished(() => spy.mockRestore());
  const path = createTemporaryPath("store.db");
  const releaseLock = await lockFile(path);
  await expect(lockFile(path)).rejects.toMatchObject({ code: "locked" });
  expect(fs.readdirSync(dirname(path))).toEqual(["store.db-lock"]);
  releaseLock();
  const store = await openFile(path);
  await store.commitAll(createNotes(1));
  await store.close();
  expect(fs.statSync(`${path}-lock`).size).toBe(0);
});

test("close reports a deleted file", async () => {
  const path = createTemporaryPath();
  const store = await openFile(path);
  fs.rmSync(path);
  await expect(store.close()).rejects.toMatchObject({ code: "storage" });
});

test("the lock survives a copy of the directory", async () => {
  const [path, linkPath] = [createTemporaryPath(), createTemporaryPath()];
  const store = await openFile(path);
  fs.symlinkSync(path, linkPath);
  fs.cpSync(dirname(path), createTemporaryPath("copy"), { recursive: true });
  expect([path, linkPath].map(openInOtherProcess)).toEqual(["locked", "locked"]);
  await store.commitAll(createNotes(1));
  await store.close();
  expect(openInOtherProcess(path)).toBe("opened");
  expect((await openFile(path)).getStatus().pendingCount).toBe(1);
});

/** Runs the statements in another process, whose connection stays open. Returns the last one's value or an error's code. */
async function startSqliteProgram(path: string, ...statements: string[]) {
  const script = `
    const [path, ...statements] = process.argv.slice(1);
    const database = new (require("better-sqlite3"))(path, { timeout: 0 });
    const runStatement = (statement) => (statement.reader ? statement.pluck().get() : statement.run().changes);
    try {
      process.stdout.write(String(statements.map((sql) => runStatement(database.prepare(sql))).at(-1)));
    } catch (error) {
      process.stdout.write(error.code);
    }
    process.stdin.resume().on("end", () => database.close());`;
  const child = spawn(process.execPath, ["--input-type=commonjs", "--eval", script, path, ...statements], {
    cwd: REPOSITORY_DIRECTORY,
  });
  onTestFinished(() => void child.kill());
  const [result] = await once(child.stdout.setEncoding("utf8"), "data");
  const closeConnection = async () => {
    child.stdin.end();
    await once(child, "exit");
  };
  return { result: result as string, closeConnection };
}

async function runSqliteProgram(path: string, statement: string): Promise<string> {
  const { result, closeConnection } = await startSqliteProgram(path, statement);
  await closeConnection();
  return result;
}

const COUNT_QUERY = "SELECT count(*) FROM pending";

async function expectCommitsBesideSqliteProgram(path: string, ...statements: string[]): Promise<void> {
  const hasShmFile = fs.existsSync(`${path}-shm`);
  const store = await openFile(path);
  for (let index = 0; index < 10; index++) await store.commitAll(createNotes(1));
  fs.cpSync(dirname(path), createTemporaryPath("copy"), { recursive: true });
  const program = await startSqliteProgram(path, ...statements);
  for (let index = 0; index < 100; index++) await store.commitAll(createNotes(1));
  await program.closeConnection();
  await expect(store.close()).resolves.toBeUndefined();
  expect(fs.existsSync(`${path}-shm`)).toBe(hasShmFile);
  expect((await openFile(path)).getStatus().pendingCount).toBe(110);
  expect(program.result).toBe("SQLITE_BUSY");
}

test.each([COUNT_QUERY, "DELETE FROM pending", "PRAGMA wal_checkpoint(TRUNCATE)", "PRAGMA journal_mode = DELETE"])(
  "after a copy of the directory, another program's %s changes nothing",
  (statement) => expectCommitsBesideSqliteProgram(createTemporaryPath(), statement),
);

test("the -shm file of an earlier SQLite program does not admit another", async () => {
  const path = createTemporaryPath();
  await (await openFile(path)).close();
  new Database(path, { readonly: true }).exec(COUNT_QUERY).close();
  expect(fs.statSync(`${path}-shm`).isFile()).toBe(true);
  await expectCommitsBesideSqliteProgram(path, COUNT_QUERY);
});

test("after a copy of the directory, a reader in exclusive locking mode changes nothing", () =>
  expectCommitsBesideSqliteProgram(createTemporaryPath(), "PRAGMA locking_mode = EXCLUSIVE", COUNT_QUERY));

test("a file that is not in WAL mode does not admit another SQLite program", async () => {
  const path = createTemporaryPath();
  await (await openFile(path)).close();
  expect(await runSqliteProgram(path, "PRAGMA journal_mode = DELETE")).toBe("delete");
  await expectCommitsBesideSqliteProgram(path, COUNT_QUERY);
});

test.each(["NORMAL", "EXCLUSIVE"])("an open fails if a copy admits a reader in %s locking mode", async (mode) => {
  // The copy of an open file has its commits in the WAL, as after a kill.
  const [sourcePath, path] = [createTemporaryPath(), createTemporaryPath()];
  await (await openFile(sourcePath)).commitAll(createNotes(3));
  for (const suffix of ["", "-wal"]) fs.copyFileSync(sourcePath + suffix, path + suffix);
  const driver = await openSqliteFile(path);
  let program: Awaited<ReturnType<typeof startSqliteProgram>> | undefined;
  const storage = sqliteStorage(() => ({
    close: () => driver.close(),
    async execute(sql, parameters) {
      if (sql === "PRAGMA journal_mode = WAL") {
        fs.readFileSync(path);
        program = await startSqliteProgram(path, `PRAGMA locking_mode = ${mode}`, COUNT_QUERY);
      }
      return driver.execute(sql, parameters);
    },
  }));
  await expect(openDevice("store", undefined, { storage })).rejects.toMatchObject({ code: "locked" });
  expect(program?.result).toBe("1");
  await program?.closeConnection();
  expect((await openFile(path)).getStatus().pendingCount).toBe(3);
});

test("without any program on the search path, a reader changes nothing after a copy of the directory", () => {
  vi.stubEnv("PATH", dirname(createTemporaryPath()));
  onTestFinished(() => void vi.unstubAllEnvs());
  return expectCommitsBesideSqliteProgram(createTemporaryPath(), COUNT_QUERY);
});

const EXIT_STATEMENTS = ["process.exit()", 'process.kill(process.pid, "SIGKILL")'];

test.each(EXIT_STATEMENTS)("the files and their copies have every commit after %s", async (exitStatement) => {
  const path = createTemporaryPath();
  const script = `
    import { openStore } from "@lineal/client";
    import { sqliteFileStorage } from "@lineal/client/node";
    const store = await openStore({ storeId: "store", server: { urls: [] }, storage: sqliteFileStorage(process.argv[1]) });
    for (const data of [1, 2, 3]) await store.commit({ type: "note", data });
    ${exitStatement}`;
  spawnSync(process.execPath, ["--input-type=module", "--eval", script, path], { cwd: REPOSITORY_DIRECTORY });
  expect(fs.existsSync(`${path}-shm`)).toBe(false);
  const copyPath = createTemporaryPath(basename(path));
  for (const name of fs.readdirSync(dirname(path)))
    fs.copyFileSync(join(dirname(path), name), join(dirname(copyPath), name));
  expect((await openFile(copyPath)).getStatus().pendingCount).toBe(3);
  expect(await runSqliteProgram(path, COUNT_QUERY)).toBe("3");
  expect(openInOtherProcess(path)).toBe("opened");
  expect(await runSqliteProgram(path, "DELETE FROM pending")).toBe("3");
});

test("no file is world-readable", async () => {
  const directory = dirname(createTemporaryPath());
  fs.writeFileSync(join(directory, "existing.db"), "", { mode: 0o644 });
  fs.symlinkSync("target.db", join(directory, "link.db"));
  for (const name of ["new.db", "existing.db", "link.db"]) await openFile(join(directory, name));
  const modes = fs.readdirSync(directory).map((name) => fs.statSync(join(directory, name)).mode & 0o007);
  expect(new Set(modes)).toEqual(new Set([0]));
});

test("a path names a file, or is refused if better-sqlite3 would open another", async () => {
  for (const name of ["file:a.db?mode=memory", "C:/a b/c#%20.db", "é😀.db"]) {
    const path = createTemporaryPath(name);
    await (await openFile(path)).close();
    expect(fs.statSync(path).size).toBeGreaterThan(0);
  }
  for (const path of ["", createTemporaryPath("store.db ")])
    await expect(openFile(path)).rejects.toMatchObject({ code: "invalid" });
});

describe.each([
  ["sqliteFileStorage", sqliteFileStorage, true],
  ["an asynchronous driver", (path: string) => sqliteStorage(() => openAsyncDriver(path)), true],
  ["memoryStorage", memoryStorage, false],
] as const)("with %s", (_, createStorage, isPersistent) => {
  const openPath = (path: string) => openDevice("store", undefined, { storage: createStorage(path) });

  test("a store opens while the previous one closes, as under React's StrictMode", async () => {
    const path = createTemporaryPath();
    const closings = [1, 2].map(() => openPath(path).then((store) => store.close()));
    const store = await openPath(path);
    const committing = store.commitAll(createNotes(1));
    closings.push(store.close());
    expect((await openPath(path)).getStatus().pendingCount).toBe(isPersistent ? 1 : 0);
    await Promise.all([committing, ...closings]);
  });

  test.runIf(isPersistent)("the first of simultaneous opens succeeds", async () => {
    const path = createTemporaryPath();
    expect(await Promise.allSettled([openPath(path), openPath(path)])).toMatchObject([
      { status: "fulfilled" },
      { reason: { code: "locked" } },
    ]);
  });
});
