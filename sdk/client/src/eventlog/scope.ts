/** A set of conflict keys. Null is the whole store; an empty list conflicts with nothing. */
export type Scope = readonly string[] | null;

export function isScopeEmpty(scope: Scope): boolean {
  return scope?.length === 0;
}

/** Reports whether the author of an event with scope must have replayed an earlier one with earlierScope. */
export function dependsOnScope(scope: Scope, earlierScope: Scope): boolean {
  if (isScopeEmpty(scope)) return false;
  return scope === null || earlierScope === null || scope.some((key) => earlierScope.includes(key));
}
