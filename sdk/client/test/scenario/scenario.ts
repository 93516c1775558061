// Runs the files that Go's internal/device/syncstate runs too. It needs no API of Node.js.

import { checkCursor } from "../../src/eventlog/cursor.js";
import { decodeRecord, type LogRecord } from "../../src/eventlog/record.js";
import {
  getFirstCursor,
  parseTopics,
  type Subscription,
  type SubscriptionFields,
} from "../../src/eventlog/subscription.js";
import { advancePosition } from "../../src/eventstream/advance.js";
import type { Drop } from "../../src/eventstream/drops.js";
import { alignPosition } from "../../src/eventstream/held.js";
import { IdList } from "../../src/eventstream/id-list.js";
import { createPosition, formatPosition, type Position, parsePosition } from "../../src/eventstream/token.js";
import type { Hello, TopicsRequest, Version } from "../../src/generated/lineal/v1/sync_pb.js";
import { LinealError, type Message, ReducerError, ServerError, type View } from "../../src/index.js";
import { listDrops } from "../../src/storage/saved-state.js";
import { OwnLog } from "../../src/store/own-log.js";
import type { OutgoingMessage } from "../../src/syncstate/chain.js";
import { SUCCESSOR_FLAG } from "../../src/syncstate/group.js";
import { HeldLog } from "../../src/syncstate/held-log.js";
import { type Checkpoint, Machine } from "../../src/syncstate/machine.js";
import type { Commit, Resolution } from "../../src/syncstate/pending.js";
import { Rebuild } from "../../src/syncstate/rebuild.js";
import { type OwnEvent, Recovery } from "../../src/syncstate/recovery.js";
import type { AppFunctions } from "../../src/syncstate/replay.js";
import { StoredView } from "../../src/syncstate/stored-view.js";
import { listTopics } from "../support/excerpts.js";
import { abbreviateList, formatEvent, formatRecord, formatScope, parseEvents, rebase, reduce } from "./app.js";
import { Command, ScriptedServer, STORE_ID } from "./server.js";

/** Returns the output of each step of the scenario in text, with the expected one. */
export function runScenario(text: string): { lineNumber: number; actual: string[]; expected: string[] }[] {
  const steps = [...text.matchAll(/^run\n((?:.+\n)*?)----\n((?:.+\n)+)/gm)];
  if (steps.length === 0 || steps.length !== text.split(/^----$/m).length - 1) throw new Error("a step is malformed");
  const scenario = new Scenario();
  return steps.map(({ 1: input = "", 2: expected = "", index }) => ({
    lineNumber: text.slice(0, index).split("\n").length,
    actual: scenario.runStep(input.split("\n").filter(Boolean)),
    expected: expected.trimEnd().split("\n"),
  }));
}

class Scenario {
  #now = 1_000_000;
  readonly #server = new ScriptedServer();
  readonly #saved = {
    cursor: this.#server.getCursor(0),
    view: new StoredView(),
    pending: [] as (Commit & { resolution?: Resolution })[],
    recovery: undefined as Recovery | undefined,
    held: undefined as HeldLog | undefined,
    requested: undefined as Subscription | undefined,
  };
  /** The view after a switch, until it is saved. */
  #switchedView: StoredView | undefined;
  #unsaved: Checkpoint[] = [];
  #own: OwnEvent[] = [];
  #unsavedOwn: OwnEvent[] = [];
  readonly #drops: Drop[] = [];
  readonly #consumers = new Map<string | undefined, Position>();
  #output: string[] = [];
  #app: AppFunctions = {};
  #machine = this.#openDevice(new Command("open"));

  runStep(lines: string[]): string[] {
    this.#output = [];
    for (const line of lines) this.#runCommand(new Command(line));
    this.#flushDevice();
    const { cursor, headSeq, pendingCount, isLive, isWelcomed, deadline, recovery } = this.#machine;
    const pushError = this.#machine.pushError ?? this.#machine.deferralError;
    const status = [
      `status seq=${cursor.seq} head=${headSeq} pending=${pendingCount}`,
      isLive ? "live" : isWelcomed && "welcomed",
      this.#machine.held?.subscription.topicKey !== this.#saved.requested?.topicKey && "changing",
      recovery?.unresolvedCount && `unresolved=${recovery.unresolvedCount}`,
      recovery?.unrecoverableCount && `unrecoverable=${recovery.unrecoverableCount}`,
      deadline !== Infinity && `deadline=${deadline - this.#now}`,
      pushError && `push_error=${classifyError(pushError)}`,
    ];
    return [...this.#output, status.filter(Boolean).join(" ")];
  }

  #delaysTopics = false;
  #hello: Hello | undefined;
  #unsentHello: Hello | undefined;

  #printList(title: string, elements: readonly string[] = []): void {
    this.#output.push([title, ...abbreviateList(elements)].join(" "));
  }

  #runCommand(command: Command): void {
    const machine = this.#machine;
    if (["save", "recover", "show", "stream", "switch"].includes(command.name)) this.#flushDevice();
    switch (command.name) {
      case "open":
        this.#unsentHello = undefined;
        this.#machine = this.#openDevice(command);
        break;
      case "recover":
        this.#recoverDevice(command);
        break;
      case "commit":
      case "commit-atomic": {
        const records = parseEvents(command.words);
        const subscriptions = [machine.held?.subscription, this.#saved.requested];
        if (
          records.some(({ conflictKeys }) =>
            subscriptions.some((subscription) => subscription?.checkScope(conflictKeys)),
          )
        ) {
          this.#printList("error not_subscribed");
          break;
        }
        const metadata = {
          baseSeq: machine.cursor.seq,
          recoveryCount: machine.recovery?.state.count,
          groupId: command.name === "commit" ? undefined : records[0]?.id,
        };
        for (const record of records) {
          this.#saved.pending.push({ record, metadata });
          machine.commit(record, metadata);
        }
        break;
      }
      case "topics":
      case "whole-store": {
        const topics = command.words.map((word) => (word.endsWith("*") ? { prefix: word.slice(0, -1) } : word));
        this.#saved.requested = command.name === "topics" ? parseTopics(topics, ["me"]) : undefined;
        machine.requestSubscription(this.#saved.requested);
        break;
      }
      case "forbid": {
        machine.topics?.updateTarget(machine);
        const previousKey = machine.topics?.target?.topicKey;
        machine.topics?.releasePendingKeys(command.words);
        machine.topics?.updateTarget(machine);
        if (machine.topics?.target?.topicKey !== previousKey) this.#printList("released");
        break;
      }
      case "switch":
        machine.disconnect();
        try {
          this.#switchSubscription();
        } catch (error) {
          this.#printList(`error ${classifyError(error)}`);
        }
        break;
      case "discard":
        machine.recovery?.discardUnresolved(command.words);
        break;
      case "connect":
        this.#hello = machine.createHello("");
        machine.attach(this.#hello);
        this.#server.attach(this.#hello);
        this.#unsentHello = this.#hello;
        break;
      case "dial":
        this.#hello = machine.createHello("");
        break;
      case "attach":
        machine.attach(this.#hello as Hello);
        this.#server.attach(this.#hello as Hello);
        break;
      case "disconnect":
        machine.disconnect();
        this.#unsentHello = undefined;
        break;
      case "wait":
        this.#now += command.getNumber("ms");
        break;
      case "save":
        this.#saveCheckpoints();
        break;
      case "show":
        this.#printList("confirmed_view", formatView(machine.getConfirmedView()));
        this.#printList("view", formatView(machine.getView()));
        this.#printList("pending", machine.getPendingRecords().map(formatRecord));
        if (machine.held) this.#printList("held", machine.held.records.map(formatRecord));
        if (machine.recovery?.unresolvedCount)
          this.#printList(
            "unresolved",
            machine.recovery.listUnresolved().map(({ record }) => formatRecord(record)),
          );
        break;
      case "can-skip":
        this.#printList("can_skip", [String(machine.canSkipEvents)]);
        break;
      case "stream":
        this.#advanceStream(command);
        break;
      case "announce-topics": {
        const seq = command.getNumber("seq");
        const lists = [{ seq: BigInt(seq), topics: [...(this.#server.log[seq - 1]?.topics ?? [])] }];
        machine.receive(this.#now, { body: { $case: "topicLists", value: { endSeq: 0n, lists } } });
        break;
      }
      case "delay-topics":
        this.#delaysTopics = true;
        break;
      default:
        try {
          const answerTopics = (request: TopicsRequest) =>
            machine.receive(this.#now, {
              body: listTopics(this.#server.log, request, command.getNumber("end") || undefined),
            });
          if (command.name === "topic-lists") answerTopics(machine.topicsRequest as TopicsRequest);
          else machine.receive(this.#now, { body: this.#server.runCommand(command) });
          while (machine.topicsRequest && !this.#delaysTopics) answerTopics(machine.topicsRequest);
        } catch (error) {
          this.#printList(`error ${classifyError(error)}`);
        }
    }
  }

  #switchSubscription(): void {
    const [machine, change] = [this.#machine, this.#machine.topics?.change];
    if (change ? change.needsBackfill : machine.topics || !machine.held) return;
    const { cursor, held } = change?.mergeEvents() ?? {
      cursor: this.#server.getCursor(machine.cursor.seq),
      held: undefined,
    };
    if (!held)
      checkCursor(
        "the cursor",
        machine.cursor,
        machine.held?.subscription.rebindCursor(cursor, undefined) ?? cursor,
        "history_mismatch",
      );
    const rebuild = new Rebuild(this.#app, cursor, new StoredView(), false);
    rebuild.applyBatch({ start: cursor, end: cursor, records: held?.records ?? this.#readLog(0, cursor.seq) });
    machine.switchSubscription(cursor, rebuild.view, held);
    this.#unsaved = this.#unsaved.map((checkpoint) => ({ ...checkpoint, viewChanges: [] }));
    this.#switchedView = new StoredView(new Map(rebuild.view.values));
    this.#printList(`switch ${held ? formatSubscription(held.subscription.fields) : "whole-store"}`);
  }

  /** Returns the events as a device without a subscription receives them. */
  #readLog(afterSeq: number, untilSeq: number): LogRecord[] {
    return this.#server.log.slice(afterSeq, untilSeq).map((record, index) => record.withSeq(afterSeq + index + 1, []));
  }

  #openDevice(command: Command): Machine {
    if (command.getNumber("at") > 0) {
      this.#saved.cursor = this.#server.getCursor(command.getNumber("at"));
      this.#saved.view.clear();
    }
    [this.#unsaved, this.#unsavedOwn, this.#switchedView] = [[], [], undefined];
    const copiedIds = command.getNumber("copied") ? this.#saved.pending.map(({ record }) => record.id) : [];
    const config = {
      storeId: STORE_ID,
      clientId: "me",
      formerClientId: command.options.get("former"),
      isCopyable: (id: string) => copiedIds.includes(id),
      reduce,
      rebase,
      skipEvent: () => command.getNumber("skip") === 1,
    };
    this.#app = config;
    const machine = new Machine(config, {
      ...this.#saved,
      held: copyHeldLog(this.#saved.held),
      view: new StoredView(new Map(this.#saved.view.values)),
      recovery: copyRecovery(this.#saved.recovery),
    });
    machine.requestSubscription(this.#saved.requested);
    return machine;
  }

  #recoverDevice(command: Command): void {
    this.#saveCheckpoints();
    const own = new OwnLog(command.getNumber("own_size") || Infinity);
    own.add(this.#own.splice(0));
    const recovery = this.#machine.createRecovery(own);
    const subscription = this.#saved.held?.subscription;
    const held = subscription && new HeldLog(STORE_ID, subscription);
    Object.assign(this.#saved, {
      cursor: getFirstCursor(STORE_ID, subscription),
      view: new StoredView(),
      held,
      recovery,
    });
    this.#machine = this.#openDevice(command);
  }

  #saveCheckpoints(): void {
    this.#saved.recovery = copyRecovery(this.#machine.recovery);
    this.#saved.held = copyHeldLog(this.#machine.held);
    [this.#saved.view, this.#switchedView] = [this.#switchedView ?? this.#saved.view, undefined];
    this.#own.push(...this.#unsavedOwn.splice(0));
    for (const { cursor, viewChanges, outcomes, deferredOutcomes } of this.#unsaved.splice(0)) {
      this.#saved.cursor = cursor;
      this.#saved.view.applyChanges(viewChanges);
      for (const pending of this.#saved.pending) {
        pending.resolution ??= deferredOutcomes.find(({ record }) => record.id === pending.record.id);
      }
      this.#saved.pending.splice(0, outcomes.length);
      this.#drops.push(...listDrops(outcomes));
    }
  }

  #flushDevice(): void {
    const { messages, confirmed, ownEvents, checkpoint, error } = this.#machine.flush(this.#now);
    this.#unsavedOwn.push(...ownEvents);
    if (this.#unsentHello) messages.unshift({ $case: "hello", value: this.#unsentHello });
    this.#unsentHello = undefined;
    for (const message of messages)
      if (message.$case !== "topicsRequest" || this.#delaysTopics) this.#printList(...formatOutgoingMessage(message));
    if (confirmed.length > 0) this.#printList("deliver", confirmed.flatMap((batch) => batch.records).map(formatRecord));
    if (checkpoint) {
      this.#unsaved.push(checkpoint);
      this.#output.push(
        ...formatOutcomes("outcome", checkpoint.outcomes),
        ...formatOutcomes("deferred", checkpoint.deferredOutcomes),
      );
    }
    if (error) this.#printList(`error ${classifyError(error)}`);
  }

  #advanceStream(command: Command): void {
    let position = this.#consumers.get(command.words[0]) ?? createPosition(this.#server.getCursor(0));
    const token = command.options.get("after");
    if (token || command.getNumber("resume")) position = parsePosition(token ?? formatPosition(position));
    this.#consumers.set(command.words[0], position);
    const { held } = this.#machine;
    const cursor = held?.getLocalCursor(this.#machine.cursor.seq) ?? this.#machine.cursor;
    if (held)
      this.#output.push(
        ...alignPosition(STORE_ID, held, position, this.#machine.recovery?.state.count ?? 0).map(formatStreamMessage),
      );
    const device = {
      clientId: "me",
      cursor,
      pending: this.#machine.getPendingRecords(),
      unsettled: new IdList(),
      drops: this.#drops,
      findOwnTopics: (seq: number) => this.#server.log[seq - 1]?.topics,
    };
    const recovered = [...(this.#machine.recovery?.events.values() ?? [])].filter(({ isRefused }) => !isRefused);
    for (const { record } of [...this.#saved.pending, ...recovered])
      if (!device.unsettled.has(record.id)) device.unsettled.append(record.id);
    const confirmed =
      held?.listRecords(position.confirmed.seq, cursor.seq) ?? this.#readLog(position.confirmed.seq, cursor.seq);
    const filter = { types: command.options.get("type")?.split(",") };
    const lines: string[] = [];
    for (const message of advancePosition(
      position,
      confirmed,
      command.getNumber("confirmed") ? undefined : device,
      filter,
    )) {
      if (message.cursor !== formatPosition(position)) throw new Error(`cursor ${message.cursor} is not the position`);
      if (lines.push(formatStreamMessage(message)) === command.getNumber("limit")) break;
    }
    this.#output.push(...abbreviateList(lines), `cursor ${formatPosition(position)}`);
  }
}

function copyHeldLog(held: HeldLog | undefined): HeldLog | undefined {
  return held && new HeldLog(STORE_ID, held.subscription, [...held.records]);
}

function formatSubscription({ names, prefixes, authors }: SubscriptionFields): string {
  return [...names, ...prefixes.map((prefix) => `${prefix}*`), ...authors.map((author) => `~${author}`)].join();
}

function formatRoute({ subscription, backfillEndSeq }: Hello): string {
  return `${subscription ? ` topics=${formatSubscription(subscription)}` : ""}${backfillEndSeq ? ` backfill=${backfillEndSeq}` : ""}`;
}

function copyRecovery(recovery: Recovery | undefined): Recovery | undefined {
  const events = [...(recovery?.events.values() ?? [])].map((event) => ({
    ...event,
    hasTombstone: false,
    wasReplayed: false,
  }));
  return recovery && new Recovery(recovery.state, events);
}

/** The reason of a refusal is omitted, because its text is each SDK's own. */
function formatOutcomes(title: string, outcomes: Resolution[]): readonly string[] {
  return abbreviateList(
    outcomes.map(({ kind, record, reason, isReplaced }) => {
      return `${title} ${kind} ${formatRecord(record)}${kind === "dropped" ? ` (${reason})` : ""}${isReplaced ? " replaced" : ""}${kind === "confirmed" && reason ? " stale" : ""}`;
    }),
  );
}

function formatStreamMessage(message: Message): string {
  const subjects =
    "event" in message ? [formatEvent(message.event)] : abbreviateList("eventIds" in message ? message.eventIds : []);
  return ["message", message.kind, ...subjects, ...(message.kind === "dropped" ? [`(${message.reason})`] : [])].join(
    " ",
  );
}

function formatOutgoingMessage({ $case, value }: OutgoingMessage): [title: string, versions?: string[]] {
  switch ($case) {
    case "hello":
      return [
        `send hello seq=${value.cursorSeq} hash=${value.cursorHash.toString(16).padStart(16, "0")}${formatRoute(value)}`,
      ];
    case "progress":
      return [`send progress seq=${value.seq}`];
    case "topicsRequest":
      return [`send topics_request client=${value.clientId} after=${value.afterSeq} continuous=${value.isContinuous}`];
    case "pong":
      return [`send pong ping=${value.pingId}`];
    case "push":
      return [
        `send push chain=${value.chain} base=${value.baseSeq} speculative=${value.isSpeculative}${formatLag(value)}${value.waitMs ? ` wait=${value.waitMs}` : ""}`,
        value.versions.map(formatVersion),
      ];
    case "replay": {
      const { chain, term, offerNumber, baseSeq, revision, versions, partial } = value;
      const partialText = partial ? ` partial(end=${partial.endIndex} revision=${partial.revision})` : "";
      return [
        `send replay chain=${chain} term=${term} number=${offerNumber} base=${baseSeq} revision=${revision}${partialText}${formatLag(value)}`,
        versions.map(formatVersion),
      ];
    }
    default:
      return [`send ${$case}`];
  }
}

function formatVersion({ index, record, originalScope, isIndependent, isFailure, topics }: Version): string {
  const scope = originalScope ? `(was${formatScope(originalScope.isKeyed ? originalScope.keys : null)})` : "";
  const flags = `${isFailure ? "(failure)" : ""}${isIndependent ? "(independent)" : ""}${index & SUCCESSOR_FLAG ? "&" : ""}`;
  return `[${index & ~SUCCESSOR_FLAG}]${formatRecord(decodeRecord(record, 0, topics))}${scope}${flags}`;
}

function formatView(view: View): string[] {
  return view.scan("").map(([key, value]) => `${key}=${value}`);
}

/** Returns the name of error that both SDKs can derive. */
function classifyError(error: unknown): string {
  if (error instanceof ServerError) return `server:${error.code}`;
  if (error instanceof ReducerError) return `reducer:${error.seq}`;
  if (error instanceof LinealError) return error.code;
  throw error;
}

function formatLag({ isLagging }: { isLagging: boolean }): string {
  return isLagging ? " lagging" : "";
}
