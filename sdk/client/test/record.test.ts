import { expect, test } from "vitest";
import { concatenateBytes, encodeText } from "../src/eventlog/bytes.js";
import { extendCrcs } from "../src/eventlog/crc.js";
import { decodePayloads } from "../src/eventlog/payloads.js";
import { createRecord, decodeRecords } from "../src/eventlog/record.js";
import { Random } from "./support/query-model.js";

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

test("the decoding for an interpreter gives the same records, also with NULs and malformed UTF-8", () => {
  const random = new Random(1);
  const drawText = () =>
    random.drawItem(["", "a", "é", "\ufeff", "😀", "ab", "a", "\0"]).repeat(random.drawItem([1, 1, 70]));
  const describeRecords = (bytes: Uint8Array, isInterpreted: boolean) => {
    try {
      return decodeRecords(bytes, 0, isInterpreted).map((record) => [{ ...record }, record.event]);
    } catch (error) {
      return String(error);
    }
  };
  for (let run = 0; run < 600; run++) {
    const records = Array.from({ length: 1 + random.drawInteger(3) }, () => {
      const conflictKeys = random.drawItem([null, [], [drawText(), drawText()]]);
      return createRecord({ ...FIELDS, id: drawText(), conflictKeys, dataJson: JSON.stringify(drawText()) }).bytes;
    });
    const bytes = concatenateBytes(records);
    if (run % 2 === 0) bytes[random.drawInteger(bytes.length)] = random.drawItem([0, 0x80, 0xc3, 0xf0]);
    expect(describeRecords(bytes, true)).toEqual(describeRecords(bytes, false));
  }
});

test("the CRCs for an interpreter are the same at every alignment and size", () => {
  const random = new Random(2);
  const bytes = Uint8Array.from({ length: 200 }, () => random.drawInteger(256));
  const initial = { high: 0, low: 0 };
  expect(extendCrcs(initial, encodeText("123456789"))).toEqual({ high: 0xe3069283, low: 0xcbf43926 });
  for (let offset = 0; offset < 4; offset++) {
    for (let endOffset = offset; endOffset <= bytes.length; endOffset++) {
      const part = bytes.subarray(offset, endOffset);
      expect(extendCrcs(initial, part, true)).toEqual(extendCrcs(initial, part, false));
    }
  }
});
