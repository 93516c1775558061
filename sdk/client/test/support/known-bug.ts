import { test } from "vitest";

/** Declares a test that asserts the behavior that the open bug `bugId` breaks. Only `make test-known-bugs` runs it. */
export function expectFailure(bugId: string, name: string, run: () => Promise<void> | void, timeoutMs?: number): void {
  test.runIf(process.env.LINEAL_KNOWN_BUGS)(`known bug ${bugId}: ${name}`, { timeout: timeoutMs }, async (context) => {
    context.onTestFinished(({ task }) => {
      const result = task.result?.errors?.length
        ? "failed as expected"
        : "PASSED; if the bug is fixed, remove the mark";
      console.log(`known bug ${bugId}: "${name}" ${result}`);
    });
    await run();
  });
}
