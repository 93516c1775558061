import { expect, test } from "vitest";
import { formatCursor, getStartCursor } from "../src/eventlog/cursor.js";
import { Endpoint } from "../src/transport/endpoint.js";
import { RemoteLog } from "../src/transport/remote-log.js";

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
  await expect(createLog([""]).readMessages(start, false, undefined, undefined).next()).rejects.toThrow(
    "ended at seq 0",
  );
});
