import { expect, test } from "vitest";
import { createRecord } from "../src/eventlog/record.js";
import { Layer } from "../src/syncstate/layer.js";
import { StoredView } from "../src/syncstate/stored-view.js";
import type { Reducer } from "../src/types.js";

test("a scan finds exactly the keys with its prefix while keys come and go", () => {
  let state = 1;
  const draw = (count: number) => {
    state = (state * 48271) % (2 ** 31 - 1);
    return state % count;
  };
  const record = createRecord({ clientId: "device", id: "1", type: "note", conflictKeys: null, dataJson: "0" });
  const stored = new StoredView();
  const [layer, expected] = [new Layer(stored), new Map<string, number>()];
  for (let step = 0; step < 3000; step++) {
    for (let changeCount = draw(50) === 0 ? 900 : draw(4); changeCount > 0; changeCount--) {
      const key = draw(700).toString(5);
      const changeKey: Reducer = (transaction) => {
        if (draw(3) > 0) transaction.set(key, expected.set(key, step).get(key) as number);
        else if (expected.delete(key)) transaction.delete(key);
      };
      layer.reduce(changeKey, record);
    }
    if (draw(3) > 0) layer.mergeIntoStored();
    const prefix = draw(150).toString(5).slice(0, draw(4));
    const keys = [...expected.keys()].filter((key) => key.startsWith(prefix)).sort();
    expect(JSON.stringify(layer.scan(prefix))).toBe(JSON.stringify(keys.map((key) => [key, expected.get(key)])));
  }
});
