/** How many of its latest drops a device remembers. The server knows the others. */
export const MAX_DROP_COUNT = 4096;

/** The stored outcome of an event that was dropped or refused. */
export interface Drop {
  readonly id: string;
  readonly kind: "dropped" | "refused";
  readonly reason: string;
}
