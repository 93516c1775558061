// The export "./file-lock" selects this file outside Node.js, so that a bundle for a browser has no Node.js imports.
export async function lockFile(path: string): Promise<() => void> {
  throw new Error(`cannot lock "${path}": @lineal/client was resolved without the export condition "node"`);
}
