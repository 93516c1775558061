// See journal/k382-livestore-ignores-early-abort.md.
import { Fiber, Option } from "@livestore/utils/effect";

/**
 * Makes createStorePromise reject if its signal aborted before it added its listener. LiveStore 0.4.0 would open a store
 * that nothing closes. Only that call gives access to the signal.
 */
export function installAbortCheck(): void {
  AbortSignal.prototype.addEventListener = new Proxy(AbortSignal.prototype.addEventListener, {
    apply(target, signal: AbortSignal, parameters) {
      if (signal.aborted && isInCreateStorePromise()) throw signal.reason;
      return Reflect.apply(target, signal, parameters);
    },
  });
}

function isInCreateStorePromise(): boolean {
  const span = Option.getOrUndefined(Fiber.getCurrentFiber())?.currentSpan;
  // The app's callbacks run in an inner span of the same name, which lacks the attribute.
  return span?._tag === "Span" && span.name === "createStore" && span.attributes.has("disableDevtools");
}
