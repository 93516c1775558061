// The app of the tests. It runs on Node.js and in the browser.
import { drop, keep, type Message, replace, type StoreOptions } from "../../src/index.js";

export interface Events {
  note: { index: number };
  /** Is dropped if the job has an owner. */
  claim: { job: string; by: string };
  /** Is replaced so that its number follows the last one. */
  ticket: { number: number };
}

export interface Values {
  [key: `job/${string}`]: string;
  [key: `note/${number}`]: { index: number };
  count: number;
  ticket: number;
}

export const jobsApp: Pick<StoreOptions<Events, Values>, "reduce" | "rebase"> = {
  reduce(transaction, event) {
    transaction.set("count", (transaction.get("count") ?? 0) + 1);
    if (event.type === "claim") transaction.set(`job/${event.data.job}`, event.data.by);
    if (event.type === "ticket") transaction.set("ticket", event.data.number);
    if (event.type === "note") transaction.set(`note/${event.data.index}`, event.data);
  },
  rebase(view, event) {
    if (event.type === "ticket") return replace({ ...event, data: { number: (view.get("ticket") ?? 0) + 1 } });
    const owner = event.type === "claim" && view.get(`job/${event.data.job}`);
    return owner ? drop(`claimed by ${owner}`) : keep();
  },
};

export function createNotes(count: number, startIndex = 0) {
  return Array.from({ length: count }, (_, index) => ({ type: "note", data: { index: startIndex + index } }) as const);
}

export async function collect<Element>(elements: AsyncIterable<Element>): Promise<Element[]> {
  const list: Element[] = [];
  for await (const element of elements) list.push(element);
  return list;
}

/** Reads stream up to and including the first message of kind, and leaves it open. */
export async function readThrough(
  stream: AsyncIterator<Message<Events>>,
  kind: Message["kind"],
): Promise<Message<Events>[]> {
  const messages: Message<Events>[] = [];
  while (messages.at(-1)?.kind !== kind) {
    const { done, value } = await stream.next();
    if (done) throw new Error(`the stream ended before a message of kind ${kind}`);
    messages.push(value);
  }
  return messages;
}

export function listEvents(messages: Message<Events>[]) {
  return messages.flatMap((message) => (message.kind === "confirmed" ? [message.event] : []));
}
