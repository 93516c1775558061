// ws masks with the optional package bufferutil if that can be required. Webpack can replace it with an empty module,
// with which each send fails. Only this variable turns it off, and ws reads it once, while it loads.
const { env } = (globalThis as unknown as { process: { env: Record<string, string | undefined> } }).process;
const wasSet = Boolean(env.WS_NO_BUFFER_UTIL);
if (!wasSet) env.WS_NO_BUFFER_UTIL = "1";

export function restoreEnvironment(): void {
  if (!wasSet) delete env.WS_NO_BUFFER_UTIL;
}
