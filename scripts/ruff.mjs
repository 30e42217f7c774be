// Usage: node ruff.mjs [--format] FILE...
// Lints Python files and checks or fixes their format. Debian 12 has no ruff, so this calls the
// WebAssembly build that ruff's authors publish on npm.

import { readFileSync, writeFileSync } from "node:fs";
import { parseArgs } from "node:util";

import { PositionEncoding, Workspace } from "@astral-sh/ruff-wasm-nodejs";

const settings = {
  "line-length": 100,
  "target-version": "py311",
  lint: { select: ["ANN", "B", "E", "F", "I", "N", "SIM", "UP", "W"] },
};
const workspace = new Workspace(settings, PositionEncoding.Utf32);
const { values, positionals: files } = parseArgs({
  options: { format: { type: "boolean" } },
  allowPositionals: true,
});

/** @param {string} problem */
function reportProblem(problem) {
  console.error(problem);
  process.exitCode = 1;
}

for (const file of files) {
  const source = readFileSync(file, "utf8");
  if (values.format) {
    writeFileSync(file, workspace.format(source));
    continue;
  }
  for (const { code, message, start_location: location } of workspace.check(source)) {
    reportProblem(`${file}:${location.row}:${location.column}: ${code} ${message}`);
  }
  if (workspace.format(source) !== source) reportProblem(`${file}: not formatted; run make format`);
}
