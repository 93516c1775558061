import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { REPOSITORY_DIRECTORY } from "../support/server.js";
import { runScenario } from "./scenario.js";

// Go's TestDifferential sets the variable.
const SCENARIO_DIRECTORY = process.env.GENERATED_SCENARIO_DIRECTORY ?? join(REPOSITORY_DIRECTORY, "spec/scenarios");

test.each(readdirSync(SCENARIO_DIRECTORY).filter((name) => name.endsWith(".txt")))("%s", (name) => {
  const text = readFileSync(join(SCENARIO_DIRECTORY, name), "utf8").replaceAll("\r\n", "\n");
  for (const { lineNumber, actual, expected } of runScenario(text))
    expect(actual, `${name}:${lineNumber}`).toEqual(expected);
});
