/** Makes a subclass add its fields to target. */
class FieldTarget {
  constructor(target: object) {
    // biome-ignore lint/correctness/noConstructorReturn: The result becomes `this` of the subclass.
    return target;
  }
}

/**
 * Marks a deeply frozen value that JSON encoding does not change. The app can neither see nor copy the private field.
 * Object.isFrozen would also accept an object that the app has frozen without its members.
 */
export class NormalizedMark extends FieldTarget {
  readonly #depth: number;

  constructor(target: object, depth: number) {
    super(target);
    this.#depth = depth;
  }

  /** Returns the levels of arrays and objects in value, or 0 if it has no mark. */
  static getDepth(value: unknown): number {
    return typeof value === "object" && value !== null && #depth in value ? value.#depth : 0;
  }
}
