// A port of Go's failover.EncodeSavedNode and DecodeSavedNode.

/** Returns the element of Hello.urlHashes, FNV-1a, for a normalized URL, which is ASCII. */
export function hashUrl(url: string): number {
  let hash = 0x811c9dc5;
  for (let index = 0; index < url.length; index++) hash = Math.imul(hash ^ url.charCodeAt(index), 0x01000193);
  return hash >>> 0;
}

/**
 * Returns the text with which a storage remembers url across restarts. It includes the hash of one
 * of configuredUrls, so that the token stays away from url once the app names another cluster.
 */
export function encodeSavedNode(configuredUrls: readonly string[], url: string): string {
  // A storage holds no password.
  if (url.includes("@")) return "";
  return `${hashUrl(configuredUrls.includes(url) ? url : ([...configuredUrls].sort()[0] ?? ""))} ${url}`;
}

export function decodeSavedNode(configuredUrls: readonly string[], saved: string): string | undefined {
  const [hash, url] = saved.split(" ");
  return configuredUrls.some((configured) => String(hashUrl(configured)) === hash) ? url : undefined;
}
