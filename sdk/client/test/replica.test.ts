import { expect, test } from "vitest";
import { getStartCursor } from "../src/eventlog/cursor.js";
import { memoryStorage } from "../src/index.js";
import type { Database } from "../src/storage/database.js";
import { encodeInitialRows, SavedState } from "../src/storage/saved-state.js";
import { Replica } from "../src/store/replica.js";
import { createOwnEvent } from "../src/syncstate/recovery.js";
import { formatRecord, parseEvents, rebase, reduce } from "./scenario/app.js";
import { Command, ScriptedServer, STORE_ID } from "./scenario/server.js";

const identity = { storeId: STORE_ID, clientId: "me" };
const RETAINED_SIZE = 100;

/** One tab's replica on a shared database, without the network. */
class Tab {
  readonly replica = new Replica({ ...identity, reduce, rebase }, RETAINED_SIZE);
  readonly outcomes: string[] = [];
  readonly #state: SavedState;

  constructor(database: Database) {
    this.#state = new SavedState(database, RETAINED_SIZE);
  }

  async runTransaction(...events: string[]): Promise<this> {
    const commits = parseEvents(events).map((record) => ({ record, metadata: {} }));
    const rows = await this.#state.runTransaction(commits, this.replica.takeCheckpoint(), false);
    this.replica.applyRows(rows, (id, outcome) =>
      this.outcomes.push(outcome ? `${outcome.kind} ${formatRecord(outcome.record)}` : `unknown ${id}`),
    );
    return this;
  }

  async receive(server: ScriptedServer, ...lines: string[]): Promise<void> {
    for (const line of lines) this.replica.machine.receive(0, { body: server.runCommand(new Command(line)) });
    this.replica.applyEffects(this.replica.machine.flush(0));
    await this.runTransaction();
  }

  getState() {
    const { machine, retained } = this.replica;
    return {
      cursor: machine.cursor,
      view: machine.getView().scan(""),
      pendingCount: machine.pendingCount,
      retainedEnd: retained.end,
    };
  }
}

async function createDatabase(): Promise<Database> {
  const database = await memoryStorage().open(await encodeInitialRows(identity, getStartCursor(STORE_ID), [], []));
  // Outcomes are stored only for a database that tabs share.
  return Object.assign(database, { tabs: {} });
}

test("a deferred outcome survives a change of owner and reaches the tab that committed", async () => {
  const [database, server] = [await createDatabase(), new ScriptedServer()];
  const follower = await new Tab(database).runTransaction("me/a.1:note:0", "me/a.2:stamp:0");
  const owner = await new Tab(database).runTransaction();
  await owner.receive(server, "welcome", "frame reset=1", 'confirm me/a.2:stamp:"other"', "frame");
  const nextOwner = await new Tab(database).runTransaction();
  expect(nextOwner.getState()).toEqual(owner.getState());
  await nextOwner.receive(server, "welcome", "dropped seq=1 a.1");
  await follower.runTransaction();
  expect(follower.outcomes).toEqual(["dropped me/a.1:note:0", 'confirmed 1=me/a.2:stamp:"other"']);
  expect(follower.getState()).toEqual(nextOwner.getState());
});

test("another tab gets the own events that the owner inserts before stored ones", async () => {
  const [database, server] = [await createDatabase(), new ScriptedServer()];
  const [owner, follower] = [await new Tab(database).runTransaction(), new Tab(database)];
  const lines = ["confirm other/b.1:note:0 other/b.2:note:0 me/a.3:note:0", "frame"];
  await owner.receive(server, "welcome", "frame reset=1", ...lines);
  await follower.runTransaction();
  const { own } = owner.replica;
  own.recordCount({ firstSeq: 1, lastSeq: 3, eventCount: 3 });
  own.insert(
    parseEvents(["me/a.2:note:0"]).map((record) => createOwnEvent(record.withSeq(2))),
    1,
  );
  owner.replica.markUnsaved();
  await owner.runTransaction();
  for (const tab of [follower, new Tab(database)]) {
    const { events, unread } = (await tab.runTransaction()).replica.own;
    expect([events.map(({ seq }) => seq), unread]).toEqual([[2, 3], { firstSeq: 1, lastSeq: 1, eventCount: 1 }]);
  }
});

test("a row of several commits is kept until the last is resolved, and none is pending twice", async () => {
  const [database, server] = [await createDatabase(), new ScriptedServer()];
  const countRows = async () =>
    (await database.runBatch({ append: {}, deleteThrough: {}, readAfter: { pending: 0 } })).pending?.length;
  const owner = await new Tab(database).runTransaction("me/a.1:note:0", "me/a.2:note:0");
  await owner.runTransaction("me/a.3:note:0");
  await owner.receive(server, "welcome", "frame reset=1");
  for (const [index, expectedRowCount] of [2, 1, 0].entries()) {
    await owner.receive(server, `confirm me/a.${index + 1}:note:0`, "frame");
    expect(await countRows()).toBe(expectedRowCount);
    expect((await new Tab(database).runTransaction()).getState()).toEqual({
      ...owner.getState(),
      pendingCount: 2 - index,
    });
  }
});

test("a tab that missed the deletion of rows reloads the view and invents no outcome", async () => {
  const [database, server] = [await createDatabase(), new ScriptedServer()];
  const owner = await new Tab(database).runTransaction();
  await owner.receive(server, "welcome", "frame reset=1", 'confirm bob/b.1:claim:"job"', "frame");
  const follower = await new Tab(database).runTransaction("me/a.0:note:0");
  await owner.runTransaction();
  await owner.receive(server, 'confirm me/a.0:note:0 bob/b.2:release:"job"', "frame");
  for (let counter = 1; counter <= 1200; counter++) {
    await owner.runTransaction(`me/a.${counter}:note:0`);
    await owner.receive(server, `confirm me/a.${counter}:note:0`, "frame");
  }
  await follower.runTransaction();
  expect(follower.outcomes).toEqual(["unknown a.0"]);
  expect(follower.getState()).toEqual(owner.getState());
});

test("a reload resolves the commits that the successor has deleted between two pages", async () => {
  const [database, server] = [await createDatabase(), new ScriptedServer()];
  const readRows = () => new SavedState(database, RETAINED_SIZE).runTransaction([], undefined, false);
  const former = new Tab(database);
  for (const counter of [1, 2, 3]) await former.runTransaction(`me/a.${counter}:note:0`);
  const firstPage = (await readRows()).pending.slice(0, 1);
  const successor = await new Tab(database).runTransaction();
  await successor.receive(server, "welcome", "frame reset=1", "confirm me/a.1:note:0 me/a.2:note:0", "frame");
  const rows = await readRows();
  const outcomes: string[] = [];
  former.replica.reloadRows({ ...rows, pending: firstPage.concat(rows.pending) }, (id, outcome) =>
    outcomes.push(`${outcome?.kind} ${id}`),
  );
  expect(outcomes).toEqual(["confirmed a.1", "confirmed a.2"]);
  expect(former.getState()).toEqual(successor.getState());
});
