import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { get } from "node:http";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { launchBrowser, LocalCluster, waitForOutput } from "./support.js";

const MARKUP_NAME = "<img src=x onerror=alert(1)>";
const WAV_HEADER_SIZE = 44;

describe("playground", () => {
  /** @type {LocalCluster} */ let cluster;
  /** @type {import("playwright-core").Browser} */ let browser;
  /** @type {import("playwright-core").Page} */ let page;
  /** @type {import("node:child_process").ChildProcessWithoutNullStreams} */ let playground;
  /** @type {Error[]} */ let pageErrors;

  /** @param {number} botCount */
  async function startPlayground(botCount) {
    playground = cluster.startCommand("playground", "--bots", String(botCount));
    const [url, host, token] = await waitForOutput(playground, /http:\/\/(.+)\/#token=(\w+)/);
    return { url, host, token };
  }

  async function stopPlayground() {
    if (playground.kill()) assert.deepEqual(await once(playground, "exit"), [0, null]);
  }

  /** @type {(city: string, botCount: number) => Promise<void>} */
  async function joinWorld(city, botCount) {
    await page.goto((await startPlayground(botCount)).url);
    await page.selectOption("#city", city);
    await page.click("#join button");
    await waitForSite(city);
  }

  /** @type {(name: string) => Promise<void>} */
  const waitForSite = (name) => page.locator(`#summary dd:text-is("${name}")`).waitFor();

  /**
   * Resolves with the mean of right minus left, in the meters' units of 70 dB, over the next 20
   * readings that are not silent. The meters measure the samples that the page plays.
   * @returns {Promise<number>}
   */
  async function measureBalance() {
    const readings = await page.evaluateHandle(() => /** @type {number[]} */ ([]));
    await page.waitForFunction((readings) => {
      const [left, right] = [...document.querySelectorAll("meter")].map(({ value }) => value);
      return Math.max(left, right) > 0.2 && readings.push(right - left) === 20;
    }, readings);
    return readings.evaluate((values) => values.reduce((sum, value) => sum + value) / values.length);
  }

  before(async () => {
    cluster = await LocalCluster.startCluster("--sites", "Tokyo,London,Sao Paulo");
    const speechFile = join(cluster.directory, "speech.wav");
    execFileSync("espeak-ng", ["-w", speechFile, "Can anybody hear me over there?"]);
    browser = await launchBrowser([
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-audio-capture=${speechFile}`,
    ]);
  });
  after(async () => {
    await browser.close();
    await cluster.stopCluster();
  });
  beforeEach(async () => {
    page = await browser.newPage({ permissions: ["microphone"] });
    pageErrors = [];
    page.on("pageerror", (error) => pageErrors.push(error));
  });
  afterEach(async () => {
    await page.close();
    await stopPlayground();
    assert.deepEqual(pageErrors, []);
  });

  test("plays a bot on the side where it stands, as the visitor walks", async () => {
    await joinWorld("London", 1);
    await page.getByRole("row", { name: /Amir Tokyo \d m \d+ ms/ }).waitFor();
    assert.ok((await measureBalance()) > 0.04, "expected the bot on the right");

    // The table shows the distance only while the bot speaks, so the visitor stops in its pauses.
    const row = page.getByRole("row", { name: "Amir" });
    while (!/\d\d m\b/.test(await row.innerText())) await page.keyboard.press("d", { delay: 200 });
    assert.ok((await measureBalance()) < -0.04, "expected the bot on the left");
  });

  test("walks to a click, and is heard by a second client while the key is held", async () => {
    await joinWorld("London", 0);
    const file = join(cluster.directory, "heard.wav");
    // Out of range of the origin, where the visitor starts.
    const listener = cluster.startCommand("talk", "--position", "0,43,0", "--record", file);
    await waitForOutput(listener, /state=connected/);
    const { width } = await page.$eval("#map", (map) => ({ width: map.clientWidth }));
    await page.click("#map", { position: { x: width / 2, y: 20 } });
    await page.keyboard.down("t");
    await waitForOutput(listener, /level_db=-[123]\d /, 30);
    const stopped = waitForOutput(listener, /speaker_stopped/);
    await page.keyboard.up("t");
    await stopped;

    const samples = new Int16Array(new Uint8Array(await readFile(file)).buffer, WAV_HEADER_SIZE);
    assert.ok(samples.some((sample) => sample > 100));
  });

  test("is unheard by a second client while whispering or spectating", async () => {
    await joinWorld("London", 0);
    const listener = cluster.startCommand("talk", "--position", "0,10,0");
    await waitForOutput(listener, /state=connected/);
    await page.keyboard.down("t");
    let heard = waitForOutput(listener, /speaker_level/, 30);
    for (const name of ["Whisper", "Spectate"]) {
      await heard;
      const stopped = waitForOutput(listener, /speaker_stopped/);
      await page.getByLabel(name).check();
      await stopped;
      heard = waitForOutput(listener, /speaker_level/, 30);
      await page.getByLabel(name).uncheck();
    }
    await heard;
  });

  test("talks on the radio with a client in another instance", async () => {
    await joinWorld("London", 0);
    const listener = cluster.startCommand("talk", "--instance", "3", "--channel", "1:listen");
    await waitForOutput(listener, /channel_joined channel_id=1 may_speak=false/);
    const heard = waitForOutput(listener, /channel_speaker_started channel_id=1/);
    await page.keyboard.down("t");
    await page.getByLabel("Radio").check();
    await heard;
    await page.locator("#events").getByText("joined the radio channel").waitFor();
  });

  test("lists a bot's voice on the radio", async () => {
    await joinWorld("London", 5);
    await page.getByLabel("Radio").check();
    await page.locator("#speakers").getByText("(radio)").waitFor();
  });

  test("hears a bot behind a wall from the camera's position", async () => {
    await joinWorld("London", 1);
    await page.getByLabel("Wall").check();
    const balance = await measureBalance();
    await page.getByLabel("camera").check();
    await page.waitForTimeout(500);
    assert.ok((await measureBalance()) < 0.85 * balance, "expected the bot nearer to the centre");
  });

  test("keeps playing when the visitor's site is killed, and returns to it", async () => {
    await joinWorld("London", 1);
    await page.getByRole("button", { name: "Kill London" }).click();
    await page.locator("#events").getByText(/Failover to (Tokyo|Sao Paulo)/).first().waitFor();
    await page.getByRole("button", { name: "Restart London" }).waitFor();
    assert.ok((await measureBalance()) > 0.04);
    await page.getByRole("button", { name: "Restart London" }).click();
    await waitForSite("London");
  });

  test("keeps a failover and its gap in view, and lists no speaker after leaving", async () => {
    await page.setViewportSize({ width: 1366, height: 650 });
    await joinWorld("Tokyo", 3);
    await page.getByRole("button", { name: "Kill Tokyo" }).click();
    const failover = page.locator("#failover span", {
      hasText: /^Failover to (London|Sao Paulo), gap/,
    });
    assert.match(await failover.innerText(), /gap \d{2,4} ms$/);
    assert.match(await page.innerText("#failover time"), /^\d+:\d\d:\d\d/);
    const box = await failover.boundingBox();
    assert.ok(box && box.y >= 0 && box.y + box.height <= 650);
    assert.doesNotMatch(await page.innerText("#events"), /[=_]|NaN/);

    await page.locator("#speakers tbody tr").first().waitFor();
    await page.click("#leave");
    assert.equal(await page.locator("#speakers tbody tr").count(), 0);
    await cluster.runCommand("cluster", "start", "all");
  });

  test("merges a burst of notices into one entry", async () => {
    await page.goto((await startPlayground(0)).url);
    await page.evaluate(async (path) => {
      const { Visit } = await import(path);
      const events = [9, 7, 9, 8, 7].map((type, index) => ({ type, duration_ms: 100 * index }));
      const snapshot = { state: 1, mixer_id: 0, avatars: [], events, channel_events: [] };
      const visit = new Visit([]);
      for (let count = 0; count < 2; count++) visit.applySnapshot(snapshot, { x: 0, y: 0 });
    }, "/visit.js");
    const entries = await page.locator("#events li").allInnerTexts();
    assert.equal(entries.length, 1);
    assert.match(entries[0], /10 notices, the longest for 400 ms$/);
  });

  test("names the sites that a recovery needs, and recovers with them", async () => {
    await joinWorld("London", 1);
    for (const city of ["Tokyo", "London", "Sao Paulo"]) {
      await page.getByRole("button", { name: `Kill ${city}` }).click();
      await page.getByRole("button", { name: `Restart ${city}` }).waitFor();
    }
    await page.getByRole("button", { name: "Restart London" }).click();
    await page.getByText(/No site can serve players.* restart Tokyo and Sao Paulo\./).waitFor();
    await page.locator("#sites .starting", { hasText: "London" }).waitFor();
    await page.getByRole("button", { name: "Restart Tokyo" }).click();
    await page.getByText("until you restart Sao Paulo.").waitFor();

    await page.getByRole("button", { name: "Restart the needed sites" }).click();
    await page.locator("#outage").waitFor({ state: "hidden" });
    await page.locator("#sites .starting").first().waitFor({ state: "hidden", timeout: 90_000 });
    assert.ok((await measureBalance()) > 0.04);
  });

  test("names no site once all are dead", async () => {
    /** @type {(number | null)[]} */
    let avatarSites = [];
    page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => {
        if (typeof payload !== "string") return;
        avatarSites = JSON.parse(payload).avatars.map((/** @type {any} */ { site }) => site);
      }),
    );
    await joinWorld("London", 1);
    await cluster.runCommand("cluster", "kill", "mixer-2");
    await page.locator("#failover", { hasText: "Failover to" }).waitFor();
    try {
      await cluster.runCommand("cluster", "kill", "mixer");
      await page.locator("#failover:empty").waitFor({ state: "attached" });
      for (let attempt = 0; attempt < 300 && avatarSites[0] !== null; attempt++) {
        await page.waitForTimeout(100);
      }
      assert.deepEqual(avatarSites, [null]);
    } finally {
      await cluster.runCommand("cluster", "restart", "mixer");
    }
  });

  test("marks paused sites as not ready", async () => {
    await page.goto((await startPlayground(0)).url);
    await page.getByRole("button", { name: "Kill London" }).waitFor();
    try {
      await cluster.runCommand("cluster", "pause", "mixer", "controller");
      await page.locator("#sites .starting").nth(2).waitFor();
      assert.ok(await page.locator("#error").isHidden());
    } finally {
      await cluster.runCommand("cluster", "resume", "all");
    }
    await page.locator("#sites .starting").first().waitFor({ state: "hidden" });
  });

  test("shows names as text", async () => {
    const sites = [0, 1, 2].map((id) => ({ id, name: MARKUP_NAME, is_running: true }));
    await page.route("**/v1/cluster", (route) =>
      route.fulfill({ json: { hearing_range: 40, sites } }),
    );
    await joinWorld(MARKUP_NAME, 1);
    for (const panel of ["#speakers", "#sites", "#events"]) {
      await page.locator(panel).getByText(MARKUP_NAME).first().waitFor();
    }
    assert.equal(await page.locator("img[src=x]").count(), 0);
  });

  test("refuses a wrong token and a foreign origin", async () => {
    const { host, token } = await startPlayground(0);
    assert.match(host, /^127\.0\.0\.1:/);
    /** @type {(path: string, origin: string, method?: string) => Promise<number>} */
    const fetchStatus = async (path, origin, method) => {
      const request = get(`http://${host}${path}`, { method, headers: { origin } });
      return (await once(request, "response"))[0].resume().statusCode;
    };
    assert.equal(await fetchStatus("/v1/sites/0/voice?access_token=0", `http://${host}`), 401);
    assert.equal(await fetchStatus(`/v1/sites/0/voice?access_token=${token}`, "null"), 403);
    assert.equal(await fetchStatus(`/v1/cluster?access_token=${token}`, `http://${host}`), 401);
    assert.equal(await fetchStatus("/v1/sites/0/kill", `http://${host}`, "POST"), 401);
    await page.goto(`http://${host}`);
    await page.getByText("with its token").waitFor();
  });

  test("closes a WebSocket that breaks a limit, with the reason", async () => {
    const { url, host, token } = await startPlayground(0);
    await page.goto(url);
    /**
     * A number in `messages` stands for a binary message of that size.
     * @type {(messages: (string | number)[], site?: number, socketCount?: number) => Promise<string>}
     */
    const fetchCloseReason = (messages, site = 0, socketCount = 1) =>
      page.evaluate(
        ({ url, messages, socketCount }) =>
          new Promise((resolve) => {
            for (let index = 0; index < socketCount; index++) {
              const socket = new WebSocket(url);
              socket.onclose = ({ code, reason }) => resolve(`${code} ${reason}`);
              socket.onopen = () => {
                for (const message of messages) {
                  socket.send(typeof message === "string" ? message : new ArrayBuffer(message));
                }
              };
            }
          }),
        { url: `ws://${host}/v1/sites/${site}/voice?access_token=${token}`, messages, socketCount },
      );
    assert.match(await fetchCloseReason([8196]), /message exceeds 8192 bytes/);
    assert.match(await fetchCloseReason([1_000_000]), /^1008 message exceeds 8192 bytes/);
    assert.match(await fetchCloseReason([8192, 3]), /audio of 3 bytes/);
    assert.match(await fetchCloseReason(["["]), /expected a JSON object/);
    assert.match(await fetchCloseReason(['{"x": 1e30}']), /x: expected .* got 1e\+30/);
    const pose = { x: 0, y: 0, velocity_x: 0, velocity_y: 0, yaw: 0 };
    const sendOptions = (/** @type {object} */ options) =>
      fetchCloseReason([JSON.stringify({ ...pose, ...options })]);
    assert.match(await sendOptions({ voice_range: 0 }), /range 0: expected at least/);
    assert.match(await sendOptions({ ear_offset_x: "a" }), /ear_offset_x: .* got "a"/);
    assert.match(await sendOptions({ muffled_player_ids: [5] }), /muffled_player_ids: .* got 5/);
    assert.match(await fetchCloseReason(Array(5000).fill(4)), /over 250 messages per second/);
    assert.match(await fetchCloseReason([], 3), /site 3: expected 0 to 2/);
    assert.match(await fetchCloseReason([], 0, 9), /at most 8 visitors/);
  });

  test("stops cleanly during a visit, and the page reports it", async () => {
    await joinWorld("Tokyo", 1);
    await stopPlayground();
    await page.locator("#error").waitFor();
    await page.locator("#join").waitFor();
  });
});
