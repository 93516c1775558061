// The JavaScript side of a simulated phone. It stands in for the native code of React Native and Expo, and passes their
// calls to native.ts as lines of JSON. All of their JavaScript above that is real. It is the first script to run.
// biome-ignore-all lint/suspicious/noExplicitAny: The native interfaces are untyped.

const scope = globalThis as any;
/** The engine's functions, which React Native replaces. Its timer runs after the current task's microtasks. */
const { print, setTimeout: runAfterTask, hermescli } = scope;
const phoneOptions = scope.phoneOptions ?? JSON.parse(hermescli.getScriptArgs()[0]);
const replies = new Map<number, { resolve(value: any): void; reject(error: Error): void }>();
let lastId = 0;

function encodeBytes(bytes: Uint8Array) {
  let text = "";
  for (let offset = 0; offset < bytes.length; offset += 8192)
    text += String.fromCharCode.apply(null, bytes.subarray(offset, offset + 8192) as never);
  return { base64: btoa(text) };
}

function decodeBytes(value: any): any {
  if (value?.base64 === undefined) return value;
  const text = atob(value.base64);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return bytes;
}

function sendMessage(name: string, ...parameters: unknown[]): void {
  print(JSON.stringify([0, name, parameters]));
}

function callNative(name: string, ...parameters: unknown[]): Promise<any> {
  print(JSON.stringify([++lastId, name, parameters]));
  return new Promise((resolve, reject) => replies.set(lastId, { resolve, reject }));
}

const tasks = new Map<number, () => void>();

function scheduleTask(name: string, callback: () => void, delayMs = 0): number {
  tasks.set(++lastId, callback);
  sendMessage(name, lastId, delayMs);
  return lastId;
}

function cancelTask(id: number): void {
  if (tasks.delete(id)) sendMessage("cancelTask", id);
}

class EventEmitter {
  #listeners = new Set<{ name: string; listener(...values: unknown[]): void }>();

  addListener(name: string, listener: (...values: unknown[]) => void) {
    const entry = { name, listener };
    this.#listeners.add(entry);
    return { remove: () => this.#listeners.delete(entry) };
  }

  emit(name: string, ...values: unknown[]): void {
    for (const entry of [...this.#listeners]) if (entry.name === name) entry.listener(...values);
  }

  listenerCount(name: string): number {
    return [...this.#listeners].filter((entry) => entry.name === name).length;
  }
}

class NativeResponse extends EventEmitter {
  nativeId = ++lastId;
  head: any = {};

  get _rawHeaders() {
    return this.head.headers;
  }
  get status() {
    return this.head.status;
  }
  get url() {
    return this.head.url;
  }
  get redirected() {
    return this.head.redirected;
  }

  async startStreaming() {
    const readChunks = async () => {
      for (let chunk: unknown; ; this.emit("didReceiveResponseData", decodeBytes(chunk))) {
        chunk = await callNative("readBody", this.nativeId);
        if (!chunk) return this.emit("didComplete");
      }
    };
    readChunks().catch((error) => this.emit("didFailWithError", error.message));
    return null;
  }

  cancelStreaming = () => sendMessage("cancelRequest", this.nativeId);
}

class NativeRequest {
  constructor(readonly response: NativeResponse) {}

  async start(url: string, init: unknown, body: Uint8Array | null) {
    this.response.head = await callNative("startRequest", this.response.nativeId, url, init, body && encodeBytes(body));
  }

  cancel = () => this.response.cancelStreaming();
}

class NativeDatabase {
  nativeId = ++lastId;

  constructor(readonly path: string) {}

  initAsync = () => callNative("openDatabase", this.nativeId, this.path);
  closeAsync = () => callNative("closeDatabase", this.nativeId);
  prepareAsync = (statement: NativeStatement, sql: string) =>
    callNative("prepareStatement", this.nativeId, statement.nativeId, sql);
}

class NativeStatement {
  nativeId = ++lastId;

  async runAsync(_: unknown, values: Record<string, unknown>, blobs: Record<string, Uint8Array>) {
    const parameters = Object.assign([], values) as unknown[];
    for (const [index, blob] of Object.entries(blobs)) parameters[Number(index)] = encodeBytes(blob);
    return { firstRowValues: (await callNative("runStatement", this.nativeId, parameters))?.map(decodeBytes) };
  }

  getAllAsync = async () => (await callNative("readRows", this.nativeId)).map((row: any[]) => row.map(decodeBytes));
  getColumnNamesAsync = () => callNative("getColumnNames", this.nativeId);
  finalizeAsync = () => callNative("finalizeStatement", this.nativeId);
}

const createModule = (members: object) => Object.assign(new EventEmitter(), members);
const expoModules: Record<string, any> = {
  ExpoFetchModule: { NativeRequest, NativeResponse },
  ExpoSQLite: createModule({
    NativeDatabase,
    NativeStatement,
    defaultDatabaseDirectory: phoneOptions.directory,
    ensureDatabasePathExistsAsync: async () => {},
  }),
  ExpoCrypto: {
    getRandomValues: (bytes: Uint8Array) => bytes.set(bytes.map(() => 256 * Math.random())),
    digestAsync: async (algorithm: string, bytes: Uint8Array) =>
      decodeBytes(await callNative("computeDigest", algorithm, encodeBytes(bytes))).buffer,
  },
  ExpoCryptoAES: { EncryptionKey: class {}, SealedData: class {} },
  ExpoNetwork: createModule({}),
  ExpoAsset: {},
  ExponentConstants: {},
  ExpoBackgroundTask: createModule({}),
  ExpoTaskManager: createModule({
    __expo_module_name__: "ExpoTaskManager",
    EVENT_NAME: "executeTask",
    notifyTaskFinishedAsync: async (_: string, { result }: any) => sendMessage("finishTask", result),
  }),
};

const turboModules: Record<string, unknown> = {
  NativeMicrotasksCxx: { queueMicrotask: (callback: () => void) => void Promise.resolve().then(callback) },
  NativeIdleCallbacksCxx: {
    requestIdleCallback: (callback: () => void) => scheduleTask("scheduleIdleTask", callback),
    cancelIdleCallback: cancelTask,
  },
  NativePerformanceCxx: { now: Date.now, timeOrigin: () => 0, getSupportedPerformanceEntryTypes: () => [] },
  WebSocketModule: {
    connect: (url: string, protocols: string[], _: unknown, id: number) => sendMessage("connect", id, url, protocols),
    sendBinary: (base64: string, id: number) => sendMessage("sendBinary", id, base64),
    close: (_code: number, _reason: string, id: number) => sendMessage("closeSocket", id),
  },
  AppState: { getConstants: () => ({ initialAppState: phoneOptions.appState }), getCurrentAppState() {} },
  NativeReactNativeFeatureFlagsCxx: new Proxy({}, { get: () => () => undefined }),
  DeviceInfo: { getConstants: () => ({ Dimensions: { window: { scale: 1 } } }) },
  PlatformConstants: { getConstants: () => ({}) },
  ImageLoader: {},
  SourceCode: { getConstants: () => ({ scriptURL: "file:///index.bundle" }) },
  ExceptionsManager: { reportException: ({ message, stack }: any) => sendMessage("reportError", message, stack) },
};

const callableModules = new Map<string, () => any>();
const taskTimes = { longestMs: 0, totalMs: 0 };
const handlers: Record<string, (...values: any[]) => unknown> = {
  reply(id: number, value: unknown, message?: string) {
    const reply = replies.get(id);
    replies.delete(id);
    if (message) reply?.reject(new Error(message));
    else reply?.resolve(value);
  },
  runTask(id: number) {
    const task = tasks.get(id);
    tasks.delete(id);
    task?.();
  },
  emitDeviceEvent: (name: string, value: unknown) => callableModules.get("RCTDeviceEventEmitter")?.().emit(name, value),
  emitExpoEvent: (module: string, name: string, value: unknown) => expoModules[module].emit(name, value),
  async runCommand(id: number, name: string, parameters: unknown[]) {
    try {
      sendMessage("finishCommand", id, { value: await scope.commands[name](...parameters) });
    } catch (error: any) {
      sendMessage("finishCommand", id, {
        error: { name: error?.name, code: error?.code, message: `${error?.message}` },
      });
    }
  },
};

Object.assign(scope, {
  RN$Bridgeless: true,
  RN$registerCallableModule: (name: string, getModule: () => unknown) => callableModules.set(name, getModule),
  nativeFabricUIManager: {},
  nativeModuleProxy: turboModules,
  nativeLoggingHook: (text: string) => sendMessage("log", text),
  expo: {
    modules: expoModules,
    EventEmitter,
    NativeModule: EventEmitter,
    SharedObject: EventEmitter,
    SharedRef: EventEmitter,
  },
  setTimeout: (callback: () => void, delayMs: number) => scheduleTask("scheduleTimer", callback, delayMs),
  clearTimeout: cancelTask,
  setInterval(callback: () => void, delayMs: number) {
    const id = scheduleTask(
      "scheduleTimer",
      function repeat() {
        tasks.set(id, repeat);
        sendMessage("scheduleTimer", id, delayMs);
        callback();
      },
      delayMs,
    );
    return id;
  },
  clearInterval: cancelTask,
  /** Returns the time of the tasks, with their microtasks, since the last call. */
  takeTaskTimes() {
    const times = { ...taskTimes };
    taskTimes.longestMs = taskTimes.totalMs = 0;
    return times;
  },
  receiveLine(line: string) {
    const [name, values] = JSON.parse(line);
    handlers[name]?.(...values);
  },
});

/** Is the event loop on Hermes, whose only input is a blocking read of a file. That file is a named pipe. */
function runNextTask(lines: string[]): void {
  if (lines.length === 0) {
    print("ready");
    lines.push(...new TextDecoder().decode(hermescli.loadFile(phoneOptions.pipePath)).split("\n"));
  }
  const startTime = Date.now();
  runAfterTask(() => {
    taskTimes.longestMs = Math.max(taskTimes.longestMs, Date.now() - startTime);
    taskTimes.totalMs += Date.now() - startTime;
    runNextTask(lines);
  });
  scope.receiveLine(lines.shift());
}

if (hermescli) runAfterTask(() => runNextTask([]));
