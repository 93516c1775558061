// Usage: node device.mjs CHECKOUT URL TOKEN EVENT_COUNT. Every tenth event has the type "admin". Exits once it is synced.
const [checkout, url, token, eventCount] = process.argv.slice(2);
const { openStore, memoryStorage } = await import(`${checkout}/sdk/client/dist/index.js`);
const store = await openStore({ storeId: "depot", storage: memoryStorage(), server: { urls: [url], getToken: () => token }, reduce() {} });
await store.commitAll(Array.from({ length: Number(eventCount) }, (_, index) => ({ type: index % 10 === 9 ? "admin" : "note", data: index, conflictKeys: [`job/${index}`] })));
setTimeout(() => {
  console.log(store.getStatus().pendingCount);
  process.exit(0);
}, 40_000);
await store.waitUntilSynced();
console.log(0);
process.exit(0);
