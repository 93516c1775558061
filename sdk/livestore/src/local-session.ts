// Protects a session in the leader's thread, whose app does not need guardAdapter.
import type { ClientSession, UnknownError } from "@livestore/common";
import { Effect, Exit } from "@livestore/utils/effect";
import type { Leader } from "./local-log.js";
import { SessionGuard } from "./session-guard.js";
import { ShutdownGuard } from "./shutdown-guard.js";
import { observeStore } from "./stores.js";

export class LocalSession {
  readonly guard = new SessionGuard();
  readonly shutdown: ShutdownGuard;
  #closeStore: ClientSession["shutdown"] = () => Effect.void;

  constructor(storeId: string) {
    this.shutdown = new ShutdownGuard(storeId, this.guard, (exit) => this.#closeStore(exit));
  }

  /** Takes over the shutdown of the store, unless that is in another thread or guardAdapter does so. */
  attachLeader(leader: Leader, onAttach: () => void): void {
    observeStore(leader.syncProcessor.syncState, (store) => {
      const { clientSession, effectContext } = store;
      this.#closeStore = clientSession.shutdown;
      clientSession.shutdown = (exit) => this.shutdown.closeAfterDrain(exit);
      this.shutdown.attachStore(store);
      Effect.runSync(this.shutdown.addFinalizer(effectContext.lifetimeScope));
      onAttach();
    });
  }

  closeWithError(error: UnknownError): Effect.Effect<void> {
    return Effect.suspend(() => this.shutdown.closeImmediately(Exit.fail(error)));
  }
}
