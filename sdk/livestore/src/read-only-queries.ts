// LiveStore records a changeset only for the statements that a materializer returns, so a rebase cannot undo any other write.
import { LinealError } from "@lineal/client";
import { isQueryBuilder } from "@livestore/common";
import type { LiveStoreSchema, Materializer, MaterializerContextQuery } from "@livestore/common/schema";
import { maskQuotedText } from "./sql-text.js";

/** These keywords cannot be names, and replace() is a function. */
const WRITE_PATTERN = /\b(?:INSERT|UPDATE|DELETE|REPLACE\s+INTO|CREATE|DROP|ALTER)\b/i;

const guardedMaterializers = new WeakSet<Materializer>();

/** A fault of the app's code, and not of the event, so no event is renamed or skipped for it. */
export class QueryWriteError extends LinealError {
  constructor(eventName: string) {
    super(
      "invalid",
      `the materializer of "${eventName}" writes through query; return that statement instead. Stored events are kept.`,
    );
  }
}

/** Makes the context's query of each materializer throw a QueryWriteError instead of writing. */
export function refuseQueryWrites({ state: { materializers } }: LiveStoreSchema): void {
  for (const [eventName, materializer] of materializers) {
    if (guardedMaterializers.has(materializer)) continue;
    const guarded: Materializer = (args, context) => {
      const query = (source: { query: string }) => {
        const sql = isQueryBuilder(source) ? source.asSql().query : source.query;
        if (WRITE_PATTERN.test(maskQuotedText(sql))) throw new QueryWriteError(eventName);
        return Reflect.apply(context.query, undefined, [source]);
      };
      return materializer(args, { ...context, query: query as unknown as MaterializerContextQuery });
    };
    guardedMaterializers.add(guarded);
    materializers.set(eventName, guarded);
  }
}
