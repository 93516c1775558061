import { createServer } from "node:http";
import { expect, onTestFinished, test } from "vitest";
import { WebSocketServer } from "ws";
import { TIME_SLICE_MS } from "../src/async.js";
import { advanceCursor, getHash, getStartCursor } from "../src/eventlog/cursor.js";
import { createRecord } from "../src/eventlog/record.js";
import { createValidRecord } from "../src/eventlog/validate.js";
import * as encoders from "../src/generated/lineal/v1/sync_encode_pb.js";
import { Block, type ServerMessage, Welcome } from "../src/generated/lineal/v1/sync_pb.js";
import { memoryStorage, type StorageBackend } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { encodePendingRows } from "../src/storage/pending-rows.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { createTemporaryPath, openDevice, readServerLog, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId, listenOnLoopback } from "./support/server.js";

const getNode = shareNode("--allowed-origins=*");

const createClaim = (job: number, by: string) =>
  ({ type: "claim", data: { job: String(job), by }, conflictKeys: [`job/${job}`] }) as const;

async function confirmOtherClaim(storeId: string): Promise<void> {
  const other = await openDevice(storeId, getNode().url);
  await (await other.commit(createClaim(1, "other"))).wait();
}

test("after a restart, a conflict drops a whole atomic commit and only its own event of a bulk write", async () => {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  const first = await openDevice(storeId, undefined, { storage: sqliteFileStorage(path) });
  await first.commitAtomic([...createNotes(1), createClaim(1, "me")]);
  await first.commitAll([...createNotes(1, 1), createClaim(1, "me")]);
  await first.close();
  await confirmOtherClaim(storeId);

  const outcomes: string[] = [];
  const reopened = await openDevice(storeId, getNode().url, {
    storage: sqliteFileStorage(path),
    onOutcome: ({ kind }) => void outcomes.push(kind),
  });
  await expect.poll(() => outcomes).toEqual(["dropped", "dropped", "confirmed", "dropped"]);
  expect(reopened.query((view) => view.scan("note/"))).toEqual([["note/1", { index: 1 }]]);
});

test("competing atomic commits are consecutive in the log or absent", async () => {
  const storeId = createStoreId();
  const devices = await Promise.all(Array.from({ length: 4 }, () => openDevice(storeId, getNode().url)));
  for (let round = 0; round < 10; round++) {
    // Each commit shares a job with its two neighbors, so exactly two of the four are confirmed.
    await Promise.all(
      devices.map(async (device, index) => {
        const [job, nextJob] = [4 * round + index, 4 * round + ((index + 1) % 4)];
        await device.commitAtomic([
          createClaim(job, "a"),
          { type: "ticket", data: { number: 0 } },
          createClaim(nextJob, "b"),
        ]);
        await device.waitUntilSynced();
      }),
    );
  }
  const log = await readServerLog(storeId, getNode().url);
  expect(log).toHaveLength(60);
  for (let index = 0; index < log.length; index += 3) {
    const expected = [{ by: "a" }, { number: index / 3 + 1 }, { by: "b" }];
    expect(log.slice(index, index + 3)).toMatchObject(
      expected.map((data) => ({ clientId: log[index]?.clientId, data })),
    );
  }
});

test("an atomic commit over a limit is refused and commits nothing", async () => {
  const device = await openDevice(createStoreId(), getNode().url);
  await expect(device.commitAtomic(createNotes(257))).rejects.toMatchObject({
    code: "too_large",
    message: "atomic commit has 257 events, maximum 256",
  });
  const large = [1, 2].map((job) => createClaim(job, "x".repeat(1 << 19)));
  await expect(device.commitAtomic(large)).rejects.toThrow("bytes, maximum 1048576");
  expect(await device.commitAtomic([])).toEqual([]);
  expect(device.getStatus().pendingCount).toBe(0);

  const receipts = await device.commitAtomic([createClaim(1, "x".repeat(1_000_000)), ...createNotes(255)]);
  expect(await receipts.at(-1)?.wait()).toMatchObject({ kind: "confirmed", event: { seq: 256 } });
});

describeBrowsers(({ loadPage }) => {
  test("the owner tab keeps another tab's atomic commit whole", async () => {
    const storeId = createStoreId();
    const [owner, follower] = [await loadPage(), await loadPage()];
    for (const page of [owner, follower])
      await page.evaluate((parameters) => tab.open(...parameters), [storeId, getNode().url, true] as const);
    // The events are too large for one row of the storage.
    const events = [createClaim(2, "x".repeat(100_000)), createClaim(1, "me")];
    await follower.evaluate(async (list) => void tab.receipts.push(...(await tab.store.commitAtomic(list))), events);
    await confirmOtherClaim(storeId);
    await owner.evaluate(() => tab.store.goOnline());

    const outcomes = await follower.evaluate(() => Promise.all(tab.receipts.map((receipt) => receipt.wait())));
    expect(outcomes).toMatchObject(Array(2).fill({ kind: "dropped", reason: "claimed by other" }));
    expect(await follower.evaluate(() => tab.store.query((view) => view.scan("job/")))).toEqual([["job/1", "other"]]);
    expect(await readServerLog(storeId, getNode().url)).toHaveLength(1);
  });
});

test("a slow device never shows a part of a commit that spans the messages of one envelope", async () => {
  const storeId = createStoreId();
  const messages: ServerMessage[] = [{ body: { $case: "welcome", value: Welcome.decode(new Uint8Array()) } }];
  for (let start = getStartCursor(storeId); start.seq < 3;) {
    const { bytes } = createRecord({
      clientId: "other",
      id: `e.${start.seq}`,
      type: "note",
      dataJson: "0",
      conflictKeys: null,
    });
    const end = advanceCursor(start, bytes, 1);
    const range = {
      startSeq: BigInt(start.seq),
      startHash: getHash(start),
      endSeq: BigInt(end.seq),
      endHash: getHash(end),
    };
    messages.push({ body: { $case: "block", value: { ...Block.decode(new Uint8Array()), ...range, data: bytes } } });
    start = end;
  }
  const server = createServer();
  onTestFinished(() => server.close().closeAllConnections());
  new WebSocketServer({ server }).on("connection", (socket) =>
    socket.send(encoders.ServerEnvelope.encode({ messages }).finish()),
  );
  const seqs: number[] = [];
  await openDevice(storeId, await listenOnLoopback(server), {
    reduce() {
      for (const endTime = performance.now() + TIME_SLICE_MS; performance.now() <= endTime;);
    },
  }).then((store) => store.subscribe(() => seqs.push(store.getStatus().seq)));
  await expect.poll(() => seqs).toContain(3);
  expect(seqs.filter((seq) => seq % 3 !== 0)).toEqual([]);
});

test("an outdated tab shows its own commit, and no part of one that another tab stores during its read", async () => {
  const otherCommits = createNotes(2, 7).map((note, index) => ({
    record: createValidRecord("me", `other.${index}`, note),
    metadata: { baseSeq: 0, groupId: "other.0" },
  }));
  const storage: StorageBackend = {
    async open(initialRows) {
      const database = await memoryStorage().open(initialRows);
      // A long log is read in pages, so that other tabs can write after the batch and before its last read.
      const runBatch: typeof database.runBatch = async (batch) => {
        await database.runBatch({ ...batch, readAfter: {} });
        const append = batch.append.pending?.length
          ? { pending: encodePendingRows(otherCommits), versions: ["2"] }
          : {};
        return database.runBatch({ append, deleteThrough: {}, readAfter: batch.readAfter });
      };
      return { runBatch, close: () => database.close() };
    },
  };
  const store = await openDevice(createStoreId(), undefined, { storage, clientId: "me" });
  const [receipt] = await store.commitAll(createNotes(1));
  expect(store.getStatus().lastError?.code).toBe("newer_version");
  expect(store.getPendingEvents().map(({ id }) => id)).toEqual([receipt?.id]);
});
