// Compares the records of page.js with the server's log of each epoch. Each check yields [rule, detail] for a violation.
import { computeDigest, createReducer, rebaseEvent } from "./app.js";

function selectRecords(records, fields) {
  return records.filter((record) => Object.entries(fields).every(([name, value]) => record[name] === value));
}

function* checkViews(log, views, reducerVersion) {
  const [view, reduce, sampledSeqs] = [new Map(), createReducer(reducerVersion), new Set(views.map(({ seq }) => seq))];
  const digestBySeq = new Map([[0, computeDigest(view)]]);
  for (const event of log) {
    if (rebaseEvent(view, event).kind !== "keep") yield ["the log has a stale event", event];
    if (event.type !== "malformed") reduce(view, event);
    if (sampledSeqs.has(event.seq)) digestBySeq.set(event.seq, computeDigest(view));
  }
  for (const sample of views)
    if (digestBySeq.get(sample.seq) !== sample.digest) yield ["a confirmed view differs from the log", sample];
}

function* checkCommits({ records, logs, tabs, finalEpoch, unresolvedIds }) {
  const eventByIdByEpoch = logs.map((log) => new Map(log.map((event) => [event.id, event])));
  const reportedIds = new Set();
  const settledIds = new Set(selectRecords(records, { kind: "rejected_receipt" }).map(({ id }) => id));
  for (const outcome of selectRecords(records, { kind: "outcome" })) {
    const { id, outcomeKind, seq, dataJson, source } = outcome;
    const events = eventByIdByEpoch.flatMap((eventById) => eventById.get(id) ?? []);
    const isLogged = eventByIdByEpoch[finalEpoch].has(id);
    const isCorrect = {
      confirmed: events.some((event) => event.seq === seq && JSON.stringify(event.data) === dataJson),
      dropped: !isLogged,
      unresolved: finalEpoch > 0,
    }[outcomeKind];
    if (!isCorrect) yield ["an outcome differs from the log", { outcome, events }];
    if (outcomeKind !== "dropped" && isLogged === unresolvedIds.includes(id))
      yield ["an event is lost, or both logged and unresolved", outcome];
    (source === "receipt" ? settledIds : reportedIds).add(id);
  }
  const lastSeqByPage = new Map();
  for (const commit of selectRecords(records, { kind: "commit" })) {
    const { ids, tabIndex, pageId } = commit;
    if (!ids.every((id) => reportedIds.has(id))) yield ["a commit has no call of onOutcome", commit];
    if (tabs[tabIndex].pageId === pageId && !ids.every((id) => settledIds.has(id)))
      yield ["a receipt never settles", commit];
    const [firstSeq, secondSeq] = ids.map((id) => eventByIdByEpoch[finalEpoch].get(id)?.seq);
    if (ids.length === 2 && (firstSeq || secondSeq) && firstSeq + 1 !== secondSeq)
      yield ["the log splits an atomic commit", commit];
    // A recovered event may return after later ones.
    if (commit.epoch !== finalEpoch) continue;
    if (firstSeq < lastSeqByPage.get(pageId)) yield ["the log reorders a page's commits", commit];
    if (firstSeq) lastSeqByPage.set(pageId, firstSeq);
  }
  const nonces = new Set(logs[finalEpoch].map(({ data }) => data.nonce));
  for (const commit of selectRecords(records, { kind: "failed_commit" }))
    if (nonces.has(commit.nonce)) yield ["the log has a failed commit", commit];
}

function* checkBatches(log, batches) {
  let coveredSeq = 0;
  for (const batch of batches.sort((first, second) => first.firstSeq - second.firstSeq)) {
    const { firstSeq, lastSeq, eventCount } = batch;
    if (firstSeq > coveredSeq + 1 || eventCount !== lastSeq - firstSeq + 1) yield ["onConfirmed skips events", batch];
    coveredSeq = Math.max(coveredSeq, lastSeq);
  }
  if (coveredSeq !== log.length) yield ["onConfirmed ends before the head", { coveredSeq, headSeq: log.length }];
}

function* checkStream(expectedEvents, messages, isFinal, unresolvedIds) {
  const [shown, openIds, endedIds] = [[], new Set(), new Set()];
  let nextIndex = 0;
  for (const message of messages) {
    const { precedingIds, messageKind, dataJson, eventIds, id = eventIds?.[0] } = message;
    const isShown = shown.some((entry) => entry.id === id);
    for (const precedingId of precedingIds)
      if (expectedEvents[nextIndex++]?.id !== precedingId || shown.length > 0)
        yield ["a stream has an unexpected bulk event", precedingId];
    let isExpected = true;
    if (messageKind === "confirmed") {
      const first = shown.shift() ?? message;
      isExpected = expectedEvents[nextIndex++]?.id === id && first.id === id && first.dataJson === dataJson;
      openIds.delete(id);
      endedIds.add(id);
    } else if (messageKind === "pending") {
      isExpected = !endedIds.has(id) && !isShown;
      shown.push(message);
      openIds.add(id);
    } else if (messageKind === "rollback") {
      isExpected =
        shown
          .splice(-eventIds.length)
          .map((entry) => entry.id)
          .join() === eventIds.join();
    } else if (messageKind === "unknown") {
      isExpected = false;
    } else if (messageKind === "dropped" || messageKind === "refused") {
      isExpected = openIds.delete(id) && !isShown && !expectedEvents.some((event) => event.id === id);
      endedIds.add(id);
    }
    if (!isExpected) yield [`a stream has an unexpected message "${messageKind}"`, message];
  }
  for (const id of unresolvedIds) openIds.delete(id);
  if (
    isFinal &&
    (openIds.size > 0 || shown.length > 0 || expectedEvents.slice(nextIndex).some(({ type }) => type !== "bulk"))
  )
    yield ["a stream is incomplete", { nextIndex, expectedCount: expectedEvents.length, openIds: [...openIds] }];
}

export function* checkHistory(history) {
  const { records, logs, tabs, finalEpoch } = history;
  for (const record of selectRecords(records, { kind: "violation" })) yield [record.rule, record];
  yield* checkCommits(history);
  yield* checkBatches(logs[finalEpoch], selectRecords(records, { kind: "batch", epoch: finalEpoch }));
  for (const [epoch, log] of logs.entries()) {
    if (new Set(log.map(({ id }) => id)).size !== log.length) yield ["the log repeats an event", { epoch }];
    for (let reducerVersion = 1; reducerVersion <= history.reducerVersion; reducerVersion++)
      yield* checkViews(log, selectRecords(records, { kind: "view", epoch, reducerVersion }), reducerVersion);
    for (const { tabIndex, filter } of tabs) {
      const expectedEvents = log.filter(({ type }) => filter?.types.includes(type) ?? true);
      yield* checkStream(
        expectedEvents,
        selectRecords(records, { kind: "stream", epoch, tabIndex }),
        epoch === finalEpoch,
        history.unresolvedIds,
      );
    }
  }
}
