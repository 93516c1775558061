import { expect, test } from "vitest";
import { getStartCursor } from "../src/eventlog/cursor.js";
import { createRecord } from "../src/eventlog/record.js";
import type { ServerMessage } from "../src/generated/lineal/v1/sync_pb.js";
import { Machine } from "../src/syncstate/machine.js";
import { StoredView } from "../src/syncstate/stored-view.js";

test("offers that arrive during a slow replay share one answer", () => {
  let now = 0;
  const reduce = () => {
    now += 1000;
  };
  const record = createRecord({ clientId: "client", id: "slow", type: "note", conflictKeys: ["job"], dataJson: "1" });
  const state = {
    cursor: getStartCursor("store"),
    view: new StoredView(),
    pending: [{ record, metadata: { baseSeq: 0 } }],
  };
  const machine = new Machine({ storeId: "store", clientId: "client", reduce, getTime: () => now }, state);
  const receive = ($case: string, value: object) => machine.receive(now, { body: { $case, value } } as ServerMessage);
  receive("welcome", { headSeq: 0n });
  expect(machine.flush(now).messages).toMatchObject([{ $case: "push" }]);
  for (let number = 1n; number <= 10n; number++) {
    receive("offer", { chain: 1n, term: 0n, number, firstIndex: 0n, minSeq: 0n, minRevision: 0n });
    now += 50; // for the events of its envelope
    expect(machine.flush(now).messages).toEqual([]);
  }
  now = machine.deadline;
  expect(machine.flush(now).messages).toMatchObject([{ $case: "replay", value: { offerNumber: 10n } }]);
});
