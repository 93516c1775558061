import { test } from "vitest";

/**
 * Declares a test that asserts the behavior that the open bug `bugId` breaks. Only `make test-known-bugs` runs it.
 * It fails if `run` throws an error that does not match `symptom`.
 */
export function expectFailure(
  bugId: string,
  name: string,
  symptom: RegExp,
  run: () => Promise<void> | void,
  timeoutMs?: number,
): void {
  test.runIf(process.env.LINEAL_KNOWN_BUGS)(`known bug ${bugId}: ${name}`, { timeout: timeoutMs }, async (context) => {
    const printResult = (result: string) => console.log(`known bug ${bugId}: "${name}" ${result}`);
    context.onTestFailed(() => printResult(`FAILED FOR ANOTHER REASON than ${symptom}`));
    try {
      await run();
      printResult("PASSED; if the bug is fixed, remove the mark");
    } catch (error) {
      if (!symptom.test(String(error))) throw error;
      printResult("failed as expected");
    }
  });
}
