import type { StoreOptions } from "../api.js";
import { TimeSlicer, throwIfAborted } from "../async.js";
import { LinealError } from "../errors.js";
import { Rebuild } from "../syncstate/rebuild.js";
import type { StoredView } from "../syncstate/stored-view.js";
import { TopicSwitch } from "../syncstate/topic-switch.js";
import type { Replica } from "./replica.js";

const BATCH_EVENT_COUNT = 256;

/** Keeps a view of the whole store from a device that follows a part. */
export function checkTopicOptions({ start, isViewShared, minSnapshotBacklog = Infinity }: StoreOptions): void {
  if (start || isViewShared || minSnapshotBacklog < Infinity)
    throw new LinealError("invalid", "topics exclude the options start, isViewShared and minSnapshotBacklog");
}

/** Returns the switch that needs no more events, if there is one. An outdated view is first rebuilt from the held events. */
export function findReadySwitch({ machine, config, isViewOutdated }: Replica): TopicSwitch | undefined {
  const { held, cursor, topics } = machine;
  if (held && isViewOutdated) return new TopicSwitch(config.storeId, held.subscription, cursor, held);
  return topics?.change?.needsBackfill === false ? topics.change : undefined;
}

/** Reduces the events of change into the initial view, and switches to that. The machine must stay disconnected, and onSwitched must flush it. */
export async function applySwitch(
  replica: Replica,
  change: TopicSwitch,
  view: StoredView,
  signal: AbortSignal,
  onSwitched: () => void,
): Promise<void> {
  const [{ cursor, held }, slicer] = [change.mergeEvents(), new TimeSlicer()];
  const rebuild = new Rebuild(replica.config, cursor, view, false);
  for (let index = 0; index < held.records.length; index += BATCH_EVENT_COUNT) {
    const records = held.records.slice(index, index + BATCH_EVENT_COUNT);
    rebuild.applyBatch({ start: cursor, end: cursor, records });
    // The status needs this hash, which would otherwise take one long task.
    held.getLocalCursor(records.at(-1)?.seq ?? 0);
    if (slicer.isExpired) await slicer.yieldTask();
    throwIfAborted(signal);
  }
  throwIfAborted(signal);
  replica.switchSubscription(cursor, view, held);
  onSwitched();
}
