import { expect, test } from "vitest";
import { formatCursor, getStartCursor } from "../src/eventlog/cursor.js";
import { Endpoint } from "../src/transport/endpoint.js";
import { RemoteLog } from "../src/transport/remote-log.js";
import { collect } from "./support/jobs.js";

const start = getStartCursor("crew");

/** Returns a log whose server ends each of the bodies as if it were complete. */
function createLog(bodies: string[]): RemoteLog {
  const fetch = async () => new Response(bodies.shift(), { headers: { "Lineal-Head-Seq": "5" } });
  return new RemoteLog(new Endpoint("crew", { urls: ["http://127.0.0.1"], fetch }));
}

test("a truncated page is requested again", async () => {
  const page = JSON.stringify({ events: [], cursor: formatCursor(start), head_seq: 5, has_more: true });
  for (const size of [0, page.indexOf("head_seq"), page.length - 1]) {
    const log = createLog([page.slice(0, size), page]);
    expect(await log.readPage(start, false, 10, undefined, undefined)).toMatchObject({ isEnd: false });
  }
});

test("a range that ends early is an error", async () => {
  await expect(createLog([""]).readBatches(start, undefined, undefined).next()).rejects.toThrow("ended at seq 0");
  await expect(createLog([""]).readMessages(start, 5, undefined, undefined).next()).rejects.toThrow("ended at seq 0");
});

const formatSeq = (seq: number) => formatCursor({ ...start, seq });
const createEvent = (seq: number) => ({
  seq,
  client_id: "a",
  id: `e${seq}`,
  type: "t",
  data: 0,
  cursor: formatSeq(seq),
});
const formatPage = (seqs: number[], endSeq: number) =>
  JSON.stringify({ events: seqs.map(createEvent), cursor: formatSeq(endSeq), has_more: false });

test.each([
  {
    startSeq: 0,
    gaps: [
      [2, 3],
      [1, 3],
      [1, 2],
      [1, 1, 2, 3],
    ],
    expected: [1, 2, 3],
  },
  {
    startSeq: 3,
    gaps: [
      [2, 1],
      [3, 1],
      [3, 2],
      [3, 3, 2, 1],
    ],
    expected: [3, 2, 1],
  },
])("a page from seq $startSeq with a gap or a repeat is requested again", async ({ startSeq, gaps, expected }) => {
  for (const seqs of gaps) {
    const log = createLog([formatPage(seqs, 3 - startSeq), formatPage(expected, 3 - startSeq)]);
    const { messages } = await log.readPage({ ...start, seq: startSeq }, startSeq > 0, 10, undefined, undefined);
    expect(messages.map(({ cursor }) => cursor)).toEqual(expected.map(formatSeq));
  }
});

test("an event stream with a gap is an error, unless it has a filter", async () => {
  const body = [1, 3].map((seq) => `id: ${formatSeq(seq)}\ndata: ${JSON.stringify(createEvent(seq))}\n\n`).join("");
  const readMessages = (types: string[]) => collect(createLog([body]).readMessages(start, 3, { types }, undefined));
  await expect(readMessages([])).rejects.toThrow("1 events between seq 1 and seq 3");
  expect(await readMessages(["t"])).toHaveLength(2);
});
