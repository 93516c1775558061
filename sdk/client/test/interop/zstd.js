// Decodes the cases of internal/harness/interop/zstd_test.go with the built package, and judges nothing.
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
import { decompressFrame, ZstdStream } from "../../dist/eventlog/zstd.js";

for await (const line of createInterface(process.stdin)) {
  /** @type {{ isStream: boolean, chunks: { data: string | null, plainSize: number }[] }} */
  const { isStream, chunks } = JSON.parse(line);
  const stream = new ZstdStream();
  try {
    // The chunks are hashed last, so that one that a later call overwrites is noticed.
    const results = chunks.map(({ data, plainSize }) => {
      const bytes = Buffer.from(data ?? "", "base64");
      return isStream ? stream.decompressChunk(bytes, plainSize) : decompressFrame(bytes, plainSize);
    });
    console.log(createHash("sha256").update(Buffer.concat(results)).digest("hex"));
  } catch (error) {
    console.log(/** @type {{ code?: string }} */ (error).code);
  }
}
