// Lets a device pass a marked event whose args its schema rejects. See docs/malformed-events.md.
import type { RemoteLog } from "@lineal/client/protocol";
import type { LiveStoreSchema } from "@livestore/common/schema";
import { Schema } from "@livestore/utils/effect";
import type { StoreEvent } from "./encoding.js";

/** LiveStore skips an event of an unknown type, also when it rebuilds the state before it calls the provider. */
export function getMarkedName(name: string): string {
  return `lineal/marked/${name}`;
}

/** Renames the events that are both malformed and marked. It requests the marks only if one is malformed. */
export async function renameMarkedEvents(
  log: RemoteLog,
  schema: LiveStoreSchema,
  events: readonly StoreEvent[],
  signal: AbortSignal,
): Promise<readonly StoreEvent[]> {
  const malformed = new Set(events.filter((event) => isMalformed(schema, event)));
  if (malformed.size === 0) return events;
  const seqs = await log.requestValue({ resource: "marks", signal }, (text) => new Set<number>(JSON.parse(text).seqs));
  return events.map((event) =>
    malformed.has(event) && seqs.has(event.seqNum) ? { ...event, name: getMarkedName(event.name) } : event,
  );
}

function isMalformed(schema: LiveStoreSchema, { name, args }: StoreEvent): boolean {
  const definition = schema.eventsDefsMap.get(name);
  try {
    if (definition) Schema.decodeUnknownSync(definition.schema)(args);
    return false;
  } catch {
    return true;
  }
}
