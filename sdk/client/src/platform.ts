// The functions that browsers and Node.js have and React Native lacks. Its entry point replaces them.
import { LinealError } from "./errors.js";
import { concatenateBytes } from "./eventlog/bytes.js";

export interface Platform {
  getRandomValues(bytes: Uint8Array<ArrayBuffer>): Uint8Array;
  /** Whether the next two work. A page without https lacks one. */
  canDecodeSnapshots(): boolean;
  computeSha256(bytes: Uint8Array<ArrayBuffer>): Promise<ArrayBuffer>;
  /** Returns undefined if the result would exceed maxSize. */
  decompressGzip(data: Uint8Array<ArrayBuffer>, maxSize: number): Promise<Uint8Array | undefined>;
}

export const platform: Platform = {
  getRandomValues(bytes) {
    if (!globalThis.crypto?.getRandomValues) throw createMissingError("crypto.getRandomValues");
    return crypto.getRandomValues(bytes);
  },
  canDecodeSnapshots: () => Boolean(globalThis.DecompressionStream && globalThis.crypto?.subtle),
  computeSha256: (bytes) => crypto.subtle.digest("SHA-256", bytes),
  async decompressGzip(data, maxSize) {
    const { readable, writable } = new DecompressionStream("gzip");
    const [reader, writer] = [readable.getReader(), writable.getWriter()];
    // The reader gets the same error.
    Promise.all([writer.write(data), writer.close()]).catch(() => {});
    const chunks: Uint8Array[] = [];
    for (let size = 0; size <= maxSize;) {
      const { value } = await reader.read();
      if (!value) return concatenateBytes(chunks);
      chunks.push(value);
      size += value.length;
    }
    await reader.cancel();
    return undefined;
  },
};

export function createMissingError(names: string, remedy = "in React Native, import @lineal/client/react-native") {
  return new LinealError("unsupported", `this runtime lacks ${names}; ${remedy}`);
}
