// Usage: node worker.mjs CHECKOUT URL
const [checkout, url] = process.argv.slice(2);
const { runSnapshotWorker } = await import(`${checkout}/sdk/client/dist/node.js`);

await runSnapshotWorker({
  server: { urls: [url] },
  reduce: (transaction, event) => transaction.set("last", event.data),
  onPublished: ({ seq }) => console.log(JSON.stringify({ seq })),
  onError: (_, error) => console.log(JSON.stringify({ error: error.message })),
});
