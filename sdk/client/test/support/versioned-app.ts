import { drop, keep, type StoreOptions } from "../../src/index.js";
import { type Events, jobsApp, type Values } from "./jobs.js";

/** Version 1 ignores tickets. For later ones a ticket forbids claims. Each counts events in steps of its number. */
export function createApp(
  reducerVersion: number,
): Pick<StoreOptions<Events, Values>, "reducerVersion" | "reduce" | "rebase"> {
  return {
    reducerVersion,
    reduce(transaction, event) {
      if (reducerVersion === 1 && event.type === "ticket") return;
      const count = transaction.get("count") ?? 0;
      jobsApp.reduce?.(transaction, event);
      transaction.set("count", count + reducerVersion);
    },
    rebase: (view, { type }) => (type === "claim" && view.get("ticket") ? drop("cancelled") : keep()),
  };
}
