// A TanStack DB collection of a store's view, for joins and aggregates.
import type { CollectionConfig } from "@tanstack/db";
import type { Store } from "./api.js";
import { createController, runCallback } from "./async.js";
import type { EntryWithPrefix } from "./types.js";

export interface ViewRow<Value> {
  readonly key: string;
  readonly value: Value;
}

/**
 * Returns the options of createCollection for the entries below prefix, with the pending events applied.
 * The collection is read-only: Lineal rebases the writes, so they go through store.commit.
 */
export function viewCollectionOptions<Events, Values, Prefix extends string>(
  store: Store<Events, Values>,
  prefix: Prefix,
): CollectionConfig<ViewRow<EntryWithPrefix<Values, Prefix>[1]>, string> & { schema?: never } {
  return {
    getKey: (row) => row.key,
    sync: {
      rowUpdateMode: "full",
      sync({ begin, write, commit, markReady, markError }) {
        const controller = createController();
        const copyChanges = async () => {
          for await (const changes of store.watchKeys(prefix, { signal: controller.signal })) {
            if (controller.signal.aborted) return;
            begin();
            for (const { key, value, previous } of changes) {
              if (value === undefined) write({ type: "delete", key });
              else write({ type: previous === undefined ? "insert" : "update", value: { key, value } });
            }
            commit();
            markReady();
          }
        };
        copyChanges().catch((error) =>
          runCallback(() => {
            if (controller.signal.aborted) return;
            // commit rethrows a subscriber's exception, after which others may lack that batch. So none may go on.
            markError(error);
            throw error;
          }),
        );
        return () => controller.abort();
      },
    },
  };
}
