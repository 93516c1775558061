// Decides which subscription a device needs; a port of Go's syncstate/topics.go. spec/topics.md has the rules.
import type { Cursor } from "../eventlog/cursor.js";
import type { Scope } from "../eventlog/scope.js";
import { Subscription } from "../eventlog/subscription.js";
import type { HeldLog } from "./held-log.js";
import type { PendingEvent, PendingList } from "./pending.js";
import { needsKeys, type Recovery } from "./recovery.js";
import { findPartitionPoint } from "./search.js";
import { TopicSwitch } from "./topic-switch.js";

interface DeviceState {
  readonly cursor: Cursor;
  readonly held: HeldLog | undefined;
  readonly recovery: Recovery | undefined;
  readonly hasBeenLive: boolean;
}

/** Belongs to one request of the app. The only author of each subscription is the client ID. */
export class TopicPlanner {
  /** The requested subscription, plus the keys of the pending and the recovered events that it does not follow. */
  target: Subscription | undefined;
  /** Is set while target has topics that differ from the active ones. */
  change: TopicSwitch | undefined;
  /** The pending events before #nextPosition that need more than requested. */
  #holders: PendingEvent[] = [];
  #nextPosition = 0;
  /** The keys that the token does not permit. Null stands for the whole store. */
  readonly #released = new Set<string | null>();
  #isTargetStale = false;
  /** Identifies the state for which the recovered events have added their keys. */
  #revision = "";

  constructor(
    readonly storeId: string,
    readonly requested: Subscription,
    readonly pending: PendingList,
  ) {
    this.target = requested;
  }

  /**
   * Follows `topic_forbidden` for a new token. The target loses those of forbiddenKeys that only pending events hold,
   * which are then refused.
   */
  releasePendingKeys(forbiddenKeys: readonly string[]): void {
    for (const key of this.target ? forbiddenKeys : [null]) this.#released.add(key);
    this.#isTargetStale = true;
  }

  /** Follows the replays at the head, and reports whether the target loses the keys of events that did not apply. */
  releaseUnresolvedKeys({ held, recovery }: DeviceState): boolean {
    if (this.target?.topicKey === this.requested.topicKey) return false;
    let isReleased = false;
    for (const event of recovery?.listUnresolved() ?? []) {
      const { conflictKeys } = event.record;
      if (needsKeys(event) && this.requested.checkScope(conflictKeys) && !held?.subscription.checkScope(conflictKeys))
        isReleased = event.wasReplayed = this.#isTargetStale = true;
    }
    return isReleased;
  }

  /** Takes the device's state. Unless recovery has changed, it costs only as much as the new pending events and those that hold a key. */
  updateTarget({ cursor, held, recovery, hasBeenLive }: DeviceState): void {
    const revision = `${recovery?.revision} ${hasBeenLive}`;
    if (recovery && revision !== this.#revision) [this.#revision, this.#isTargetStale] = [revision, true];
    const [{ requested }, { events }] = [this, this.pending];
    const remaining = this.#holders.filter(({ resolution }) => !resolution);
    const added = events
      .slice(findPartitionPoint(events, ({ position }) => position < this.#nextPosition))
      .filter(
        ({ original, resolution, isRecovered }) =>
          !resolution && !isRecovered && requested.checkScope(original.conflictKeys),
      );
    this.#nextPosition = Math.max(this.#nextPosition, (events.at(-1)?.position ?? -1) + 1);
    if (this.#isTargetStale || added.length > 0 || remaining.length < this.#holders.length) {
      [this.#holders, this.#isTargetStale] = [remaining.concat(added), false];
      this.target = this.#computeTarget(held?.subscription, recovery, hasBeenLive);
    }
    const { target, change } = this;
    if (!target || target.topicKey === held?.subscription.topicKey) this.change = undefined;
    else if (change?.target.topicKey !== target.topicKey || change.cursor.seq !== cursor.seq)
      this.change = new TopicSwitch(this.storeId, target, cursor, held);
  }

  /** With a whole-store event or too many keys, the device keeps the active subscription until it has their outcomes. */
  #computeTarget(
    active: Subscription | undefined,
    recovery: Recovery | undefined,
    hasBeenLive: boolean,
  ): Subscription | undefined {
    const { requested } = this;
    const scopes = this.#holders.map(({ original }) => original.conflictKeys);
    if (scopes.includes(null) && !this.#released.has(null)) return active;
    const listKeys = (scopes: Scope[]) =>
      [...new Set(scopes.flatMap((scope) => scope ?? []))].filter(
        (key) => !requested.followsName(key) && !this.#released.has(key),
      );
    const names = [...requested.fields.names, ...listKeys(scopes)];
    // Before the device has been live, the log may have most of the recovered events.
    const recoveredKeys = listKeys(
      [...(recovery?.events.values() ?? [])].map((event) =>
        !event.reason || (hasBeenLive && needsKeys(event)) ? event.record.conflictKeys : null,
      ),
    ).filter((key) => hasBeenLive || !active || active.followsName(key));
    // Those whose keys do not fit are unresolved until earlier ones have left.
    for (let count = recoveredKeys.length; ; count >>= 1) {
      const target = new Subscription({ ...requested.fields, names: names.concat(recoveredKeys.slice(0, count)) });
      if (!target.findExceededLimit()) return target;
      if (count === 0) return active;
    }
  }
}
