// Tells how current a device's view is. It is a port of Go's internal/device/freshness, which gives the reasons.
// Both run spec/freshness.txt. Times are in milliseconds.
import type { ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import type { OutgoingMessage } from "../syncstate/chain.js";

// A message is late if its delay exceeds the connection's lowest by MAX_LATENESS_MS. That lowest counts up to MAX_LINK_DELAY_MS.
const MAX_LATENESS_MS = 2000;
const MAX_LINK_DELAY_MS = 3000;
/** A node adds a heartbeat to each frame that follows the last heartbeat by its interval, or by this. */
const MAX_FRAME_GAP_MS = 2500;
/** Exceeds the granularity of browsers' clocks. */
const MIN_CLOCK_STEP_MS = 500;
// The delay between the clock requests of a connection that stays late doubles between these bounds.
const MIN_CLOCK_BACKOFF_MS = 1000;
const MAX_CLOCK_BACKOFF_MS = 60_000;

/** A reading of both clocks of the device. */
export interface Time {
  readonly unix: number;
  readonly monotonic: number;
}

export function readClocks(): Time {
  return { unix: Date.now(), monotonic: performance.now() };
}

/** Returns by how much the wall clock has stepped between two readings, or the monotonic one has stood still. */
export function measureClockStepMs(earlier: Time, later: Time): number {
  const stepMs = Math.round(later.unix - earlier.unix - (later.monotonic - earlier.monotonic));
  return Math.abs(stepMs) >= MIN_CLOCK_STEP_MS ? stepMs : 0;
}

/** States that the log up to seq has every event that was acknowledged before time. */
interface Mark {
  readonly time: number;
  readonly seq: number;
}

const NO_MARK: Mark = { time: 0, seq: 0 };

/** Describes a view at one time. Its times are on the wall clock. */
export interface Freshness {
  /** Is 0, or a time before which no event was acknowledged that the view lacks. */
  readonly syncedAt: number;
  /** Whether the connection's messages have waited, so that further ones may follow. */
  readonly isLate: boolean;
  /** When the next message is overdue. */
  readonly expiryTime: number;
}

class ConnectionClock {
  hasOrigin = false;
  #minDelayMs = MAX_LINK_DELAY_MS;
  /** When the latest reading of the node's clock would have arrived after minDelayMs. */
  #heartbeatTime = 0;
  heartbeatIntervalMs = 0;
  expiryTime = 0;
  isLate = false;
  // Each request time is 0 unless an answer is outstanding.
  clockRequestTime = 0;
  headRequestTime = 0;
  nextClockTime = 0;
  clockBackoffMs = 0;
  sentCount = 0;

  /** origin is at or before the time at which the node's clock was 0. It is the time of the Hello until hasOrigin. */
  constructor(public origin: number) {}

  /** When a frame that precedes the next heartbeat arrives at the latest, unless it is delayed. */
  get latestFrameTime(): number {
    return this.#heartbeatTime + Math.min(this.heartbeatIntervalMs, MAX_FRAME_GAP_MS);
  }

  /** Returns the earliest time at which the node's clock can have read nodeTime. */
  recordNodeTime(receiveTime: number, nodeTime: number): number {
    // The node's clock may be faster than the device's. If it is slower, messages look late, which causes a clock request.
    this.origin = Math.min(this.hasOrigin ? this.origin : this.origin - nodeTime, receiveTime - nodeTime);
    this.hasOrigin = true;
    const sendTime = this.origin + nodeTime;
    this.#minDelayMs = Math.min(this.#minDelayMs, receiveTime - sendTime);
    this.#heartbeatTime = sendTime + this.#minDelayMs;
    this.isLate = receiveTime > this.#heartbeatTime + MAX_LATENESS_MS;
    if (!this.isLate) this.nextClockTime = this.clockBackoffMs = 0;
    return sendTime;
  }
}

/** Follows the connections of one device. flush must follow its other inputs. */
export class FreshnessTracker {
  /** The first reading after the latest step of the wall clock. */
  #stepTime: Time;
  /** The sum of the clock's steps back. Adding it to the wall clock gives the times of the other fields. */
  #totalStepMs = 0;
  /** The latest mark that the cursor has reached. */
  #synced: Mark;
  /** The oldest and the latest of the other marks. */
  #unreached: Mark[] = [];
  // These count the calls of requestHead.
  #requestedCount = 0;
  #answeredCount = 0;
  #answeredSeq = 0;
  #connection: ConnectionClock | undefined;

  /** Takes the stored syncedAt, and the cursor that it was stored with. */
  constructor(now: Time, syncedAt: number, cursorSeq: number) {
    this.#stepTime = now;
    this.#synced = syncedAt <= now.unix ? { time: syncedAt, seq: cursorSeq } : NO_MARK;
  }

  #convertTime(now: Time): number {
    const stepMs = measureClockStepMs(this.#stepTime, now);
    if (stepMs !== 0) this.#stepTime = now;
    this.#totalStepMs += Math.max(-stepMs, 0);
    return now.unix + this.#totalStepMs;
  }

  /** Replaces the connection with one whose Hello was created at helloTime, a wall clock time. */
  attach(helloTime: number): void {
    this.#connection = new ConnectionClock(helloTime + this.#totalStepMs);
  }

  /** Forgets the connection. The next one repeats an unanswered head request. */
  disconnect(): void {
    this.#connection = undefined;
    this.#unreached = [];
  }

  /** Returns the parameter for getHead. */
  requestHead(): number {
    return ++this.#requestedCount;
  }

  /** Returns a head that includes every event acknowledged before that call of requestHead, once there is one. */
  getHead(requestNumber: number): number | undefined {
    return requestNumber <= this.#answeredCount ? this.#answeredSeq : undefined;
  }

  /** Takes each message of the connection. */
  receive(now: Time, { body }: ServerMessage): void {
    const [connection, receiveTime] = [this.#connection as ConnectionClock, this.#convertTime(now)];
    // A silent node may have been paused, and have missed events. Only a head of a known age ends the expiry.
    let isTrusted = receiveTime < connection.expiryTime;
    if (body?.$case === "heartbeat") {
      const { heartbeatIntervalMs, nodeTimeMs, headAgeMs, headSeq, isCurrent } = body.value;
      connection.heartbeatIntervalMs = heartbeatIntervalMs;
      const sendTime = connection.recordNodeTime(receiveTime, Number(nodeTimeMs));
      isTrusted ||= headAgeMs > 0;
      if (!isTrusted) this.requestHead();
      if (headAgeMs > 0 && isCurrent) this.#addMark({ time: sendTime - headAgeMs, seq: Number(headSeq) });
    } else if (body?.$case === "frame" || body?.$case === "excerpt") {
      connection.isLate ||= connection.hasOrigin && receiveTime > connection.latestFrameTime + MAX_LATENESS_MS;
    } else if (body?.$case === "clock" && connection.clockRequestTime !== 0) {
      connection.origin = connection.clockRequestTime;
      connection.hasOrigin = false;
      connection.clockRequestTime = 0;
      connection.recordNodeTime(receiveTime, Number(body.value.nodeTimeMs));
    } else if (body?.$case === "head" && connection.headRequestTime !== 0) {
      this.#answeredCount = connection.sentCount;
      this.#answeredSeq = Number(body.value.seq);
      this.#addMark({ time: connection.headRequestTime, seq: this.#answeredSeq });
      connection.headRequestTime = 0;
      isTrusted = true;
    }
    if (!connection.hasOrigin || !isTrusted) return;
    connection.expiryTime =
      Math.min(receiveTime, connection.latestFrameTime) + connection.heartbeatIntervalMs + MAX_LATENESS_MS;
  }

  #addMark(added: Mark): void {
    if (added.time > (this.#unreached.at(-1)?.time ?? 0)) this.#unreached.splice(1, 1, added);
  }

  /** Takes the position of the view, and returns the requests to send. */
  flush(now: Time, cursorSeq: number): OutgoingMessage[] {
    // A recovery may have discarded the view.
    if (cursorSeq < this.#synced.seq) this.#synced = NO_MARK;
    while ((this.#unreached[0]?.seq ?? Infinity) <= cursorSeq) {
      const reached = this.#unreached.shift() as Mark;
      if (reached.time > this.#synced.time) this.#synced = reached;
    }
    const [connection, sendTime] = [this.#connection, this.#convertTime(now)];
    const requests: OutgoingMessage[] = [];
    if (!connection) return requests;
    const needsHead = connection.headRequestTime === 0 && this.#answeredCount < this.#requestedCount;
    const needsClock = needsHead || (connection.isLate && sendTime >= connection.nextClockTime);
    if (needsClock && connection.clockRequestTime === 0) {
      const backoffMs = Math.max(2 * connection.clockBackoffMs, MIN_CLOCK_BACKOFF_MS);
      connection.clockBackoffMs = Math.min(backoffMs, MAX_CLOCK_BACKOFF_MS);
      connection.clockRequestTime = sendTime;
      connection.nextClockTime = sendTime + connection.clockBackoffMs;
      requests.push({ $case: "clockRequest", value: {} });
    }
    if (needsHead) {
      connection.headRequestTime = sendTime;
      connection.sentCount = this.#requestedCount;
      requests.push({ $case: "headRequest", value: {} });
    }
    return requests;
  }

  /** Returns the status after the last flush. */
  getStatus(now: Time): Freshness {
    this.#convertTime(now);
    return {
      syncedAt: Math.max(this.#synced.time - this.#totalStepMs, 0),
      isLate: this.#connection?.isLate ?? false,
      expiryTime: this.#connection?.hasOrigin ? this.#connection.expiryTime - this.#totalStepMs : Infinity,
    };
  }
}
