import { expect, test } from "vitest";
import { concatenateBytes } from "../src/eventlog/bytes.js";
import { decodePayloads } from "../src/eventlog/payloads.js";
import { createRecord, decodeRecords } from "../src/eventlog/record.js";

const FIELDS = { clientId: "gerät", id: "1", type: "note", conflictKeys: ["ключ"], dataJson: "0" };

test("payloads that are decoded together keep their exact text", () => {
  const texts = Array.from({ length: 600 }, (_, index) => {
    const character = ["a", "é", "\ufeff", "€", "😀", "\\u0000"][index % 6] as string;
    return index % 7 === 0 ? `${index}` : `"${character.repeat(index ** 2 % 1500)}"`;
  });
  const records = decodeRecords(concatenateBytes(texts.map((dataJson) => createRecord({ ...FIELDS, dataJson }).bytes)));
  expect(records[3]?.event.dataJson).toBe(texts[3]);
  decodePayloads(records);
  expect(records.map((record) => record.event.dataJson)).toEqual(texts);
});

test("a record that fails to encode does not affect the next", () => {
  const expected = createRecord(FIELDS).bytes;
  expect(() => createRecord({ ...FIELDS, conflictKeys: {} as string[] })).toThrow();
  expect(createRecord(FIELDS).bytes).toEqual(expected);
});
