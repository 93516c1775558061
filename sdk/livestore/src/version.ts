import { LinealError } from "@lineal/client";
import { liveStoreVersion } from "@livestore/common";

/** The guards replace internals of this release. It must equal the peer dependencies in package.json. */
const SUPPORTED_VERSION = "0.4.0";

/** Throws for any other LiveStore. Some package managers only warn about a peer dependency. */
export function checkLiveStoreVersion(): void {
  if (liveStoreVersion === SUPPORTED_VERSION) return;
  const message = `@lineal/livestore requires LiveStore ${SUPPORTED_VERSION}, but @livestore/common is ${liveStoreVersion}`;
  throw new LinealError("invalid", message);
}
