// The app and the notation of spec/scenarios/README.md.
import { createRecord, type LogRecord } from "../../src/eventlog/record.js";
import type { Scope } from "../../src/eventlog/scope.js";
import { drop, keep, type RebaseFunction, type Reducer, replace } from "../../src/index.js";

export const reduce: Reducer = (transaction, event) => {
  const { type, data, clientId } = event;
  if (event.topics) throw new Error("the reducer has received topics");
  const id = type === "number" ? `${event.id}~${transaction.getSeq()}` : event.id;
  if (type === "early" && transaction.getSeq() > 8) throw new Error("constraint failed");
  if (type === "handover" && !transaction.get(String(data))) return;
  const trail = (transaction.get("trail") as string | undefined)?.split("+") ?? [];
  transaction.set("trail", [...trail, id].slice(-6).join("+"));
  if (type === "claim") transaction.set(String(data), clientId);
  if (type === "release") transaction.delete(String(data));
  if (type === "fail" || (type === "strict" && transaction.get(String(data)))) throw new Error("constraint failed");
};

export const rebase: RebaseFunction = (view, event) => {
  const [trail, owner] = [view.get("trail"), view.get(String(event.data))];
  if (event.type === "claim" && owner) return drop(`claimed by ${owner}`);
  if (event.type === "stamp") return replace({ ...event, data: trail ?? "" });
  if (event.type === "rekey") return replace({ ...event, conflictKeys: [String(event.data)], topics: undefined });
  if (event.type === "retopic") return replace({ ...event, topics: [`${trail ?? ""}!`] });
  if (event.type === "widen") return replace({ ...event, conflictKeys: null });
  if (event.type === "grow" && owner) return replace({ ...event, dataJson: createData(700_000) });
  if (event.type === "invalid") return replace({ ...event, type: "" });
  if (event.type === "throw") throw new Error("rebase failed");
  return keep();
};

function createData(size: number): string {
  return `"${"x".repeat(size - 2)}"`;
}

export function parseEvents(words: readonly string[]): LogRecord[] {
  return words.flatMap((word) => {
    const [, clientId = "", id = "", first, last, type = "", size, data = "", keys, topics] =
      /^(.+?)\/(.*?)(?:\{(\d+)\.\.(\d+)\})?:(.*?):(?:#(\d+)|([^@]*))(?:@([^^]*)(?:\^(.*))?)?$/.exec(word) ?? [];
    const ids = first
      ? Array.from({ length: Number(last) - Number(first) + 1 }, (_, offset) => id + (Number(first) + offset))
      : [id];
    const fields = {
      clientId,
      type,
      dataJson: size ? createData(Number(size)) : data,
      conflictKeys: keys?.split(",").filter(Boolean) ?? null,
      topics: topics?.split(","),
    };
    return ids.map((eventId) => createRecord({ ...fields, id: eventId }));
  });
}

export function formatScope(scope: Scope): string {
  return scope ? `@${scope.join()}` : "";
}

export function formatEvent({
  seq,
  clientId,
  id,
  type,
  dataJson,
  conflictKeys,
  topics = [],
}: Omit<LogRecord["event"], "data">): string {
  const data = dataJson.length > 60 ? `#${dataJson.length}` : dataJson;
  return `${seq ? `${seq}=` : ""}${clientId}/${id}:${type}:${data}${formatScope(conflictKeys)}${topics.length > 0 ? `^${topics.join()}` : ""}`;
}

export function formatRecord(record: LogRecord): string {
  return formatEvent(record.isTombstone ? { ...record, dataJson: "" } : record.event);
}

const MAX_LIST_LENGTH = process.env.GENERATED_SCENARIO_DIRECTORY ? Infinity : 8;

/** Replaces the middle of a long list with its length. */
export function abbreviateList(elements: readonly string[]): readonly string[] {
  return elements.length <= MAX_LIST_LENGTH
    ? elements
    : [...elements.slice(0, 1), `(${elements.length - 2} more)`, ...elements.slice(-1)];
}
