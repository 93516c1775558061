import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { LinealError } from "../src/errors.js";
import { areBytesEqual, concatenateBytes } from "../src/eventlog/bytes.js";
import { createRecord, decodeRecords } from "../src/eventlog/record.js";
import * as encoders from "../src/generated/lineal/v1/sync_encode_pb.js";
import { type ClientMessage, Push, Version } from "../src/generated/lineal/v1/sync_pb.js";
import { StructureDecoder } from "../src/structure/decoder.js";
import { StructureEncoder } from "../src/structure/encoder.js";
import { encodeUpload, UploadEncoder } from "../src/structure/upload.js";

interface Vector {
  name: string;
  messages: { data: string; plain_size: number; plain: string | null }[];
}

const vectors: Vector[] = JSON.parse(
  readFileSync(
    process.env.LINEAL_ENCODING_VECTORS ?? new URL("../../../spec/encoding-vectors.json", import.meta.url),
    "utf8",
  ),
);
const FUZZ_RUN_COUNT = Number(process.env.LINEAL_FUZZ_RUN_COUNT ?? 3000);
const decodeBase64 = (text: string) => new Uint8Array(Buffer.from(text, "base64"));

/** Returns a seeded generator of the integers below a bound. */
function createRandom(seed: number) {
  let state = seed;
  return (bound: number) => {
    state = (state * 48271) % 0x7fffffff;
    return state % bound;
  };
}

function checkRoundTrip(records: Uint8Array[]) {
  const encoder = new StructureEncoder();
  for (const record of records) encoder.addRecord(record);
  const expected = concatenateBytes(records);
  expect(areBytesEqual(new StructureDecoder().decodeMessage(encoder.finishMessage(), expected.length), expected)).toBe(
    true,
  );
}

function encodeRecord(id: string, dataJson: string) {
  return createRecord({ clientId: "gerät", id, type: "note", conflictKeys: [id], dataJson }).bytes;
}

test.each(vectors)("the shared vector $name has the same result as in Go", ({ messages }) => {
  const decoder = new StructureDecoder();
  for (const { data, plain_size: plainSize, plain } of messages) {
    const decodeMessage = () => decoder.decodeMessage(decodeBase64(data), plainSize);
    if (plain === null) expect(decodeMessage).toThrow(LinealError);
    else expect(areBytesEqual(decodeMessage(), decodeBase64(plain))).toBe(true);
  }
});

test("a mutated message decodes to plain_size bytes or fails one of the decoder's checks", () => {
  const drawInteger = createRandom(1);
  const messages = vectors.flatMap((vector) => vector.messages.slice(0, 1));
  const outcomes = new Set<string>();
  for (let runIndex = 0; runIndex < FUZZ_RUN_COUNT; runIndex++) {
    const { data, plain_size: plainSize } = messages[
      drawInteger(runIndex % 2 ? messages.length : 4)
    ] as Vector["messages"][0];
    const bytes = decodeBase64(data);
    for (let count = drawInteger(4); count >= 0; count--)
      bytes[drawInteger(bytes.length)] = drawInteger(2 << drawInteger(8));
    try {
      outcomes.add(`${new StructureDecoder().decodeMessage(bytes, plainSize).length - plainSize} extra bytes`);
    } catch (error) {
      outcomes.add(((error as LinealError).cause as Error).name);
    }
  }
  expect(outcomes).toEqual(new Set(["0 extra bytes", "RangeError"]));
});

test("the encoder keeps the bytes of edge cases and their mutations, also with full tables", () => {
  const drawInteger = createRandom(2);
  const edgeRecords = decodeRecords(
    decodeBase64(vectors.find(({ name }) => name === "edge cases")?.messages[0]?.plain ?? ""),
  );
  checkRoundTrip(edgeRecords.map(({ bytes }) => bytes));
  const text = edgeRecords
    .map(({ bytes, dataSize }) => Buffer.from(bytes.subarray(bytes.length - dataSize)).toString())
    .join("");
  const drawText = (maxSize: number) => text.slice(drawInteger(text.length)).slice(0, drawInteger(maxSize));
  const drawValues = () => Array.from({ length: 30 }, () => `"v${drawInteger(500_000)}"`).join();
  checkRoundTrip(
    Array.from({ length: FUZZ_RUN_COUNT }, (_, index) =>
      encodeRecord(drawText(40), `${drawValues()},"k${index}":${drawText(200)}${drawText(50)}`),
    ),
  );
});

test("an upload shrinks to less than a third, and a small one stays as it is", () => {
  const createPush = (versionCount: number): ClientMessage => {
    const versions = Array.from({ length: versionCount }, (_, index) => {
      const data = {
        id: crypto.randomUUID(),
        time: new Date(1.8e12 + 900 * index),
        latitude: 51.5 + index / 8,
        status: "on_site",
      };
      return {
        ...Version.decode(new Uint8Array()),
        index: BigInt(index),
        record: encodeRecord(`a7Bq.${index + 1}`, JSON.stringify(data)),
      };
    });
    return {
      body: { $case: "push", value: { ...Push.decode(new Uint8Array()), chain: 1n, versions, isSpeculative: true } },
    };
  };
  const push = createPush(200);
  const { body } = encodeUpload(push);
  if (body?.$case !== "structured") throw new Error(`the upload is a ${body?.$case}`);
  expect(body.value.data.length).toBeLessThan(body.value.plainSize / 3);
  expect(new StructureDecoder().decodeMessage(body.value.data, body.value.plainSize)).toEqual(
    encoders.ClientMessage.encode(push).finish(),
  );
  expect(encodeUpload(createPush(1)).body?.$case).toBe("push");
});

test("uploads stay plain while encoding takes more than a fifth of the time", () => {
  const versions = Array.from({ length: 20 }, (_, index) => ({
    ...Version.decode(new Uint8Array()),
    record: encodeRecord(`a7Bq.${index + 1}`, '{"status":"on_site"}'),
  }));
  const push: ClientMessage = { body: { $case: "push", value: { ...Push.decode(new Uint8Array()), versions } } };
  const countStructured = (pauseMs: number) => {
    let time = 0;
    // Each reading of the clock advances it, so that encoding takes 10 ms.
    const encoder = new UploadEncoder(() => {
      time += 10;
      return time;
    });
    return Array.from({ length: 100 }).filter(() => {
      time += pauseMs;
      return encoder.encodeMessage(push).body?.$case === "structured";
    }).length;
  };
  expect(countStructured(40)).toBe(100);
  expect(countStructured(0)).toBeLessThan(40);
  expect(countStructured(0)).toBeGreaterThan(20);
});
