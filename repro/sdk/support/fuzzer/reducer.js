export function reduceEvent(transaction, { data: { key } }) {
  if (key) transaction.set(key, (transaction.get(key) ?? 0) + 1);
}
