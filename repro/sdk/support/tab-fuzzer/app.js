// The app that the tabs, the snapshot worker and the checker share.
export const STORE_ID = "crew";
export const CONTENDED_KEY_COUNT = 6;

function hashText(hash, text) {
  for (let index = 0; index < text.length; index++) hash = (Math.imul(hash, 31) + text.charCodeAt(index)) | 0;
  return hash;
}

export function getRevision(view, key) {
  return view.get(`entry/${key}`)?.revision ?? 0;
}

/** Each key's hash depends on reducerVersion and on the order of its events. Whole atomic commits leave "sum" at 0. */
export function createReducer(reducerVersion) {
  return (transaction, { id, type, data }) => {
    if (type === "malformed") throw new Error(`event "${id}" is malformed`);
    const { revision, hash } = transaction.get(`entry/${data.key}`) ?? { revision: 0, hash: 0 };
    transaction.set(`entry/${data.key}`, { revision: revision + 1, hash: hashText(hash + reducerVersion, id) });
    if (data.amount) transaction.set("sum", (transaction.get("sum") ?? 0) + data.amount);
    if (revision % 2) transaction.delete(`toggle/${data.key}`);
    else transaction.set(`toggle/${data.key}`, null);
  };
}

export function rebaseEvent(view, event) {
  const revision = getRevision(view, event.data.key);
  if ((event.data.revision ?? revision) === revision) return { kind: "keep" };
  if (event.type === "compare_and_set") return { kind: "drop", reason: `conflict at revision ${revision}` };
  return { kind: "replace", replacement: { ...event, data: { ...event.data, revision } } };
}

export function computeDigest(entries) {
  return hashText(0, JSON.stringify([...entries].sort(([first], [second]) => (first < second ? -1 : 1))));
}

export function createRandomText(byteCount) {
  return btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(byteCount))));
}
