// See journal/k382-livestore-ignores-early-abort.md.
import { Fiber, Option } from "@livestore/utils/effect";

/**
 * Makes createStorePromise reject if its signal aborted before it added its listener. LiveStore 0.4.0 would open a store
 * that nothing closes. Only that call gives access to the signal.
 */
export function installAbortCheck(): void {
  const basePrototype: EventTarget = Object.getPrototypeOf(AbortSignal.prototype);
  const isInherited = !Object.hasOwn(AbortSignal.prototype, "addEventListener");
  AbortSignal.prototype.addEventListener = new Proxy(AbortSignal.prototype.addEventListener, {
    apply(target, signal: AbortSignal, parameters) {
      if (signal.aborted && isInCreateStorePromise()) throw signal.reason;
      // The app can replace the inherited method later.
      return Reflect.apply(isInherited ? basePrototype.addEventListener : target, signal, parameters);
    },
  });
}

function isInCreateStorePromise(): boolean {
  const span = Option.getOrUndefined(Fiber.getCurrentFiber())?.currentSpan;
  // The app's callbacks run in an inner span of the same name, which lacks the attribute.
  return span?._tag === "Span" && span.name === "createStore" && span.attributes.has("disableDevtools");
}
