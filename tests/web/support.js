// Fixtures: a real local cluster, and headless Chromium.
import { execFile, execFileSync, spawn } from "node:child_process";
import { on } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const BINARY_DIRECTORY =
  process.env.LOCALEMIX_BINARY_DIRECTORY ??
  fileURLToPath(new URL("../../build/release/bin", import.meta.url));

/** Starts the browser named by $CHROMIUM, or else `chromium` on PATH. */
export function launchBrowser(/** @type {string[]} */ args = []) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args });
}

/**
 * Waits until `child` has printed `matchCount` further matches of `pattern`, and returns the last.
 * @param {import("node:child_process").ChildProcessWithoutNullStreams} child
 * @param {RegExp} pattern
 */
export async function waitForOutput(child, pattern, matchCount = 1) {
  let output = "";
  for await (const [chunk] of on(child.stdout, "data", { signal: AbortSignal.timeout(60_000) })) {
    output += chunk;
    const matches = [...output.matchAll(new RegExp(pattern, "g"))];
    if (matches.length >= matchCount) return matches[matchCount - 1];
  }
  throw new Error(`expected ${pattern} in the output: ${output}`);
}

export class LocalCluster {
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];
  #environment;

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
    this.#environment = { ...process.env, LOCALEMIX_STATE_DIRECTORY: directory };
  }

  /** @param {string[]} flags Of `localemix cluster up`. */
  static async startCluster(...flags) {
    const cluster = new LocalCluster(await mkdtemp(join(tmpdir(), "localemix-web-")));
    await cluster.runCommand("cluster", "up", ...flags);
    return cluster;
  }

  /** Runs `localemix` and returns its output. @param {string[]} args */
  async runCommand(...args) {
    const program = join(BINARY_DIRECTORY, "localemix");
    return (await promisify(execFile)(program, args, { env: this.#environment })).stdout;
  }

  /** Runs `localemix` until stopCluster. @param {string[]} args */
  startCommand(...args) {
    const child = spawn(join(BINARY_DIRECTORY, "localemix"), args, { env: this.#environment });
    child.stdout.resume();
    child.stderr.resume();
    this.#children.push(child);
    return child;
  }

  async stopCluster() {
    for (const child of this.#children) child.kill();
    await this.runCommand("cluster", "down");
    await rm(this.directory, { recursive: true });
  }
}
