import { isDeepStrictEqual } from "node:util";

export function* checkLog(log) {
  if (new Set(log.map(({ id }) => id)).size < log.length) yield "the log has a duplicate";
  const counts = {};
  for (const { id, data } of log.filter((event) => event.data.key)) {
    counts[data.key] ??= 0;
    if (data.count !== counts[data.key]++ && data.mode !== "keep") yield `${id} was decided on a stale view`;
  }
}

export function* checkDevice({ commits, messages }, log) {
  const [seqById, outcomeById] = [new Map(log.map(({ id, seq }) => [id, seq])), new Map()];
  for (const { id, outcome } of messages.filter(({ kind }) => kind === "outcome")) {
    if ((outcomeById.get(id) ?? outcome) !== outcome) yield `${id} has two outcomes`;
    outcomeById.set(id, outcome);
  }
  for (const { events, isAtomic, ids, seq, view } of commits) {
    const expected = {};
    for (const { data } of log.slice(0, seq)) if (data.key) expected[data.key] = (expected[data.key] ?? 0) + 1;
    if (!isDeepStrictEqual(view, expected)) yield `the view at seq ${seq} differs from the log`;
    for (const [index, id] of ids.entries()) {
      const [outcome, group] = [outcomeById.get(id), isAtomic ? events : [events[index]]];
      const isJustified = {
        confirmed: !isAtomic || seqById.get(id) === seqById.get(ids[0]) + index,
        dropped: group.some(({ data }) => data.mode === "drop"),
        refused: group.some(({ type, data }) => [type, data.replacementType].includes("forbidden")),
      };
      if (!isJustified[outcome] || seqById.has(id) !== (outcome === "confirmed")) yield `${id} is ${outcome}, with seq ${seqById.get(id)}`;
    }
  }
  const [confirmedIds, shownIds, openIds] = [[], [], new Set()];
  for (const { type, ids, id: eventId } of messages.filter(({ kind }) => kind === "stream")) {
    const id = eventId || ids?.[0];
    if (type === "pending") shownIds.push(id);
    if (type === "pending") openIds.add(id);
    if (type === "rollback" && shownIds.splice(-ids.length).join() !== ids.join()) yield `the rollback of ${ids} names other events than the last`;
    if (type === "confirmed") confirmedIds.push(id);
    if (type === "confirmed" && (shownIds.shift() ?? id) !== id) yield `no rollback precedes ${id}`;
    const isFinal = ["confirmed", "dropped", "refused"].includes(type);
    if (isFinal && type !== (openIds.delete(id) ? outcomeById.get(id) : "confirmed")) yield `the stream reports ${id} as ${type}`;
  }
  if (openIds.size > 0) yield `${openIds.size} shown events have no final message`;
  if (confirmedIds.join() !== log.map(({ id }) => id).join()) yield `the stream's ${confirmedIds.length} events differ from the log's ${log.length}`;
}
