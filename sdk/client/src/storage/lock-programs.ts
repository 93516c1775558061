// Runs the programs that lock and unlock a file. Each gets the file as descriptor 3. The lock belongs to the open
// file, which the program shares with this process, so it outlasts the program.
import { spawn, spawnSync } from "node:child_process";
import { closeSync } from "node:fs";

const LOCK_TIMEOUT_SECONDS = 10;
const UNLOCK_TIMEOUT_MS = 2000;

export interface ProgramResult {
  readonly exitCode: number | null;
  readonly signal: string | null;
  readonly errorOutput: string;
}

/** Rejects if program cannot start or times out. */
export function runLockProgram(program: string, parameters: string[], descriptor: number): Promise<ProgramResult> {
  let timer: ReturnType<typeof setInterval> | undefined;
  return new Promise<ProgramResult>((resolve, reject) => {
    const child = spawn(program, parameters, { stdio: ["ignore", "ignore", "pipe", descriptor] });
    let errorOutput = "";
    child.stderr?.setEncoding("utf8").on("data", (chunk: string) => {
      errorOutput += chunk;
    });
    child.on("error", reject).on("close", (exitCode, signal) => resolve({ exitCode, signal, errorOutput }));
    // A blocked event loop counts as one tick. A single timer would expire before the program's exit is delivered.
    let tickCount = 0;
    timer = setInterval(() => {
      if (++tickCount < LOCK_TIMEOUT_SECONDS) return;
      reject(new Error(`${program} did not end within ${LOCK_TIMEOUT_SECONDS} s`));
      child.kill("SIGKILL");
      child.stderr?.destroy();
    }, 1000);
  }).finally(() => clearInterval(timer));
}

/**
 * Unlocks descriptor with program, and closes it. The close alone releases no lock while a child process of another
 * thread is between fork and exec. If program fails, the lock ends with that exec.
 */
export function unlockAndClose(program: string, parameters: string[], descriptor: number): void {
  try {
    if (process.platform !== "linux") return;
    spawnSync(program, parameters, {
      stdio: ["ignore", "ignore", "ignore", descriptor],
      timeout: UNLOCK_TIMEOUT_MS,
      killSignal: "SIGKILL",
    });
  } finally {
    closeSync(descriptor);
  }
}
