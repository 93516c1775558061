// A simulated phone: a Metro bundle of commands.ts in an engine without Node's globals. The engine is the
// Hermes VM at HERMES_PATH, and without that variable an empty context of Node.js.
import { execFile, execFileSync, spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { closeSync, constants, openSync, readFileSync, writeFileSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { createContext, runInContext } from "node:vm";
import type { commands } from "./commands";
import { NativeModules } from "./native";

const { HERMES_PATH } = process.env;
const HERMESC_PATH = `node_modules/hermes-compiler/hermesc/${process.platform === "darwin" ? "osx" : "linux64"}-bin/hermesc`;
const OUTPUT_PATH = "test/dist/phone";

type Commands = typeof commands;

export interface PhoneOptions {
  /** Holds the databases. */
  directory: string;
  appState?: "active" | "background";
}

export function runProgram(program: string, ...parameters: string[]): Promise<unknown> {
  const env = { ...process.env, NODE_ENV: "production" as const, EXPO_OFFLINE: "1", EXPO_NO_TELEMETRY: "1" };
  return promisify(execFile)(program, parameters, { env, maxBuffer: Infinity });
}

/** Metro reads nothing outside the project, so esbuild first joins the files that come from the SDK's tests. */
export async function buildPhoneBundle(): Promise<void> {
  const externals = ["expo", "expo-*", "react-native", "@lineal/*", "abort-controller/*"].map(
    (name) => `--external:${name}`,
  );
  const esbuild = (name: string, ...flags: string[]) =>
    runProgram("esbuild", `test/phone/${name}.ts`, "--bundle", `--outfile=test/dist/${name}.js`, ...flags);
  await esbuild("bridge");
  await esbuild("commands", "--format=esm", "--conditions=react-native", ...externals);
  const flags = ["--platform=android", "--dev=false", "--minify=false", "--entry-file=test/dist/commands.js"];
  await runProgram("expo", "export:embed", ...flags, `--bundle-output=${OUTPUT_PATH}.js`);
  const scripts = ["test/dist/bridge.js", `${OUTPUT_PATH}.js`].map((path) => readFileSync(path, "utf8"));
  writeFileSync(`${OUTPUT_PATH}.js`, scripts.join("\n"));
  await runProgram(HERMESC_PATH, "-O", "-w", "-emit-binary", "-out", `${OUTPUT_PATH}.hbc`, `${OUTPUT_PATH}.js`);
}

interface Engine {
  readonly pid?: number | undefined;
  sendLine(line: string): void;
  stop(): void;
}

function startHermes(path: string, options: PhoneOptions, onLine: (line: string) => void): Engine {
  const pipePath = join(options.directory, `pipe-${crypto.randomUUID()}`);
  execFileSync("mkfifo", [pipePath]);
  const parameters = [`${OUTPUT_PATH}.hbc`, "--", JSON.stringify({ ...options, pipePath })];
  const child = spawn(path, ["-Xhermes-internal-test-methods", ...parameters], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const [lines, state] = [[] as string[], { isReady: false }];
  const writeLines = () => {
    if (!state.isReady || lines.length === 0) return;
    state.isReady = false;
    writeFile(pipePath, lines.splice(0).join("\n")).catch(() => {});
  };
  createInterface(child.stdout).on("line", (line) => {
    state.isReady ||= line === "ready";
    if (line === "ready") writeLines();
    else onLine(line);
  });
  child.on("exit", (code) => onLine(`Hermes has ended with status ${code}`));
  return {
    pid: child.pid,
    sendLine: (line) => lines.push(line) && writeLines(),
    stop() {
      child.kill();
      // This ends a write that waits for its reader.
      closeSync(openSync(pipePath, constants.O_RDONLY | constants.O_NONBLOCK));
    },
  };
}

function startContext(phoneOptions: PhoneOptions, onLine: (line: string) => void): Engine {
  // These are Hermes's built-ins beyond the language.
  const builtins = { TextEncoder, TextDecoder, atob, btoa, HermesInternal: { hasPromise: () => true } };
  const context = createContext({ ...builtins, print: onLine, phoneOptions });
  runInContext(readFileSync(`${OUTPUT_PATH}.js`, "utf8"), context);
  return { sendLine: (line) => void setImmediate(() => context.receiveLine(line)), stop() {} };
}

export class Phone {
  /** The uncaught errors and the console's output. */
  readonly errors: string[] = [];
  readonly native = new NativeModules((name, ...values) => this.#send(name, ...values));
  readonly engine: Engine;
  readonly #results = new EventEmitter();
  #commandCount = 0;
  #isKilled = false;

  constructor(options: PhoneOptions) {
    const setup = { appState: "active" as const, ...options };
    const onLine = (line: string) => void this.#handleLine(line);
    this.engine = HERMES_PATH ? startHermes(HERMES_PATH, setup, onLine) : startContext(setup, onLine);
  }

  #send(name: string, ...values: unknown[]): void {
    if (!this.#isKilled) this.engine.sendLine(JSON.stringify([name, values]));
  }

  async #handleLine(line: string): Promise<unknown> {
    if (this.#isKilled) return;
    const [id, name, parameters] = line.startsWith("[") ? JSON.parse(line) : [0, "log", [line]];
    if (name === "log" || name === "reportError") {
      this.errors.push(JSON.stringify(parameters).slice(0, 1000));
      // This rejects the commands that are running.
      return this.#results.listenerCount("error") > 0 && this.#results.emit("error", new Error(this.errors.join("\n")));
    }
    if (name === "finishCommand") return this.#results.emit(`${parameters[0]}`, parameters[1]);
    if (name === "finishTask") return this.#results.emit("task", parameters[0]);
    try {
      const value = await Reflect.get(this.native, name).apply(this.native, parameters);
      if (id > 0) this.#send("reply", id, value);
    } catch (error) {
      this.#send("reply", id, null, String(error));
    }
  }

  async run<Name extends keyof Commands>(name: Name, ...parameters: Parameters<Commands[Name]>) {
    this.#send("runCommand", ++this.#commandCount, name, parameters);
    const [{ value, error }] = await once(this.#results, `${this.#commandCount}`);
    if (error) throw Object.assign(new Error(), error);
    return value as Awaited<ReturnType<Commands[Name]>>;
  }

  setAppState(state: "active" | "background"): void {
    this.#send("emitDeviceEvent", "appStateDidChange", { app_state: state });
  }

  setNetwork(type: "WIFI" | "CELLULAR" | "NONE"): void {
    this.#send("emitExpoEvent", "ExpoNetwork", "onNetworkStateChanged", { type, isConnected: type !== "NONE" });
  }

  /** Returns the result of a task of expo-task-manager. */
  async runBackgroundTask(taskName: string): Promise<unknown> {
    this.#send("emitExpoEvent", "ExpoTaskManager", "executeTask", { executionInfo: { taskName } });
    return (await once(this.#results, "task"))[0];
  }

  kill(): void {
    if (this.#isKilled) return;
    this.#isKilled = true;
    this.engine.stop();
    this.native.destroy();
  }
}
