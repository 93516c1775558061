// The leader thread, which runs in a worker of the oldest tab.
import { makeWorker } from "@livestore/adapter-web/worker";
import { makeLinealSync } from "../../../src/index.ts";
import { addNoteType, schema } from "../schema.ts";

function createBackend(store) {
  const { url, rejectsPushes } = store.payload;
  if (self.name.endsWith("-deferred")) deferResponses();
  const rejectPush = (input, options) =>
    options?.method === "POST" ? Promise.reject(new TypeError("offline")) : fetch(input, options);
  return makeLinealSync({ urls: [url], ...(rejectsPushes && { fetch: rejectPush }) })(store);
}

/** Blocks the worker within a transaction, like a busy CPU. The console message tells the test. */
function blockThread(durationMs) {
  console.log("blocked");
  for (const deadline = Date.now() + durationMs; Date.now() < deadline;);
}

const materializeNote = schema.state.materializers.get("noteAdded");
schema.state.materializers.set("noteAdded", (note, context) => {
  if (note.text.startsWith("slow")) blockThread(80);
  const statements = materializeNote(note, context);
  // This row exceeds the page cache, but is not in the changeset, which every tab receives.
  const spill = ["INSERT INTO notes VALUES (-1, hex(zeroblob(12e6)))", "DELETE FROM notes WHERE id = -1"];
  return note.text.startsWith("large") ? [...statements, ...spill] : statements;
});

/** Keeps the leader's files open after its shutdown, until the test calls closeAccessHandles. */
globalThis.deferAccessHandleClose = () => {
  const { promise, resolve } = Promise.withResolvers();
  globalThis.closeAccessHandles = resolve;
  for (const target of [FileSystemSyncAccessHandle.prototype, self]) {
    const { close } = target;
    target.close = function () {
      void promise.then(() => close.call(this));
    };
  }
  return promise;
};

/** Holds the leader's responses and files until the test calls closeAccessHandles. */
function deferResponses() {
  const released = deferAccessHandleClose();
  const { postMessage } = MessagePort.prototype;
  MessagePort.prototype.close = () => {};
  MessagePort.prototype.postMessage = function (message, transfer) {
    // Effect's scheduler also uses a port.
    if (!Array.isArray(message)) return postMessage.call(this, message, transfer);
    console.log("deferred");
    void released.then(() => postMessage.call(this, message, transfer));
  };
}

if (self.name.endsWith("-upgraded")) addNoteType("noteCopied");

if (self.name.endsWith("-failing")) {
  const init = () => {
    throw new Error("hook failure");
  };
  schema.state.sqlite.migrations = { strategy: "auto", hooks: { init } };
}

if (self.name.endsWith("-refused")) {
  const init = (database) => database.execute("CREATE TABLE tags (name)");
  schema.state.sqlite.migrations = { strategy: "auto", hooks: { init } };
}

if (self.name.endsWith("-unsynced")) {
  const post = (database) => database.execute("INSERT INTO positions VALUES (0, 'wrong')");
  schema.state.sqlite.migrations = { strategy: "auto", hooks: { post } };
}

makeWorker({ schema, sync: self.name.endsWith("-unsynced") ? undefined : { backend: createBackend } });
