import { fetch } from "expo/fetch";
import { digest, getRandomValues } from "expo-crypto";
import { Gunzip } from "fflate";
import type { Server } from "../api.js";
import { TimeSlicer } from "../async.js";
import { concatenateBytes } from "../eventlog/bytes.js";
import { createMissingError, type Platform, platform } from "../platform.js";

const REQUIRED_GLOBALS = ["TextEncoder", "TextDecoder", "URL", "ReadableStream", "WebSocket", "AbortController"];
/** Inflates in a few milliseconds on Hermes. */
const GZIP_CHUNK_SIZE = 8 << 10;

const expoPlatform: Platform = {
  getRandomValues: (bytes) => getRandomValues(bytes),
  canDecodeSnapshots: () => true,
  computeSha256: (bytes) => digest("SHA-256", bytes),
  async decompressGzip(data, maxSize) {
    const [chunks, slicer] = [[] as Uint8Array[], new TimeSlicer()];
    let size = 0;
    const decoder = new Gunzip((chunk) => {
      chunks.push(chunk);
      size += chunk.length;
    });
    for (let offset = 0; offset < data.length && size <= maxSize; offset += GZIP_CHUNK_SIZE) {
      if (slicer.isExpired) await slicer.yieldTask();
      decoder.push(data.subarray(offset, offset + GZIP_CHUNK_SIZE), offset + GZIP_CHUNK_SIZE >= data.length);
    }
    return size <= maxSize ? concatenateBytes(chunks) : undefined;
  },
};

/** Makes the SDK use Expo's functions, or throws if a global is missing. It changes no global. */
export function installPlatform(): void {
  const missingNames = REQUIRED_GLOBALS.filter((name) => !Reflect.get(globalThis, name));
  if (missingNames.length > 0)
    throw createMissingError(missingNames.join(", "), 'import "expo" first, and bundle with its Metro configuration');
  Object.assign(platform, expoPlatform);
}

/** React Native's own fetch does not stream a response. */
export function addStreamingFetch(server: Server): Server {
  return { ...server, fetch: server.fetch ?? fetch };
}
