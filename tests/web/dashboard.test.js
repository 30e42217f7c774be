import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { launchBrowser, LocalCluster } from "./support.js";

const MARKUP_NAME = "<img src=x onerror=alert(1)>";

describe("dashboard", () => {
  /** @type {LocalCluster} */ let cluster;
  /** @type {import("playwright-core").Browser} */ let browser;
  /** @type {import("playwright-core").Page} */ let page;
  /** @type {string[]} */ let urls;
  /** @type {Error[]} */ let pageErrors;

  /** @type {(name: string, value: string) => Promise<void>} */
  const waitForFigure = (name, value) =>
    page.locator(`dt:text-is("${name}") + dd:text-is("${value}")`).waitFor();
  /** @type {(text: string) => Promise<void>} */
  const waitForMap = (text) => page.locator(`#map[aria-label*="${text}"]`).waitFor();

  before(async () => {
    browser = await launchBrowser();
    cluster = await LocalCluster.startCluster("--sites", "Tokyo,London,Sao Paulo");
    cluster.startCommand("talk", "--player-id", "1", "--position", "100,100,0", "--site", "Tokyo");
    cluster.startCommand("talk", "--player-id", "2", "--position", "110,100,0", "--site", "London");
    cluster.startCommand("talk", "--player-id", "3", "--instance", "7", "--site", "London");
  });
  after(async () => {
    await browser.close();
    await cluster.stopCluster();
  });
  beforeEach(async () => {
    urls = JSON.parse(await cluster.runCommand("admin", "dashboard", "--json")).urls;
    page = await browser.newPage();
    pageErrors = [];
    page.on("pageerror", (error) => pageErrors.push(error));
  });
  afterEach(async () => {
    await page.close();
    assert.deepEqual(pageErrors, []);
  });

  test("shows no data until the right token is entered", async () => {
    const [url, token] = urls[0].split("#token=");
    await page.goto(url);
    await page.fill("#token", "wrong");
    await page.press("#token", "Enter");
    await page.getByText("refused the token").waitFor();
    assert.doesNotMatch(await page.content(), /Tokyo/);

    await page.fill("#token", token);
    await page.press("#token", "Enter");
    await waitForMap("Map of 2 listeners");
  });

  test("asks again after a token of another role", async () => {
    const [url, token] = urls[0].split("#token=");
    const monitoringToken = await cluster.runCommand("keys", "bearer-token", "monitoring");
    await page.goto(`${url}#token=${monitoringToken.trim()}`);
    await page.getByText("needs the admin token").waitFor();
    await page.fill("#token", token);
    await page.press("#token", "Enter");
    await waitForMap("Map of 2 listeners");
  });

  test("every controller serves it, without requests to other origins", async () => {
    assert.equal(urls.length, 3);
    const origins = new Set();
    page.on("request", (request) => origins.add(new URL(request.url()).origin));
    for (const url of urls) {
      await page.goto(url);
      await waitForFigure("Listeners", "3");
      assert.doesNotMatch(page.url(), /token/);
    }
    assert.deepEqual(origins, new Set(urls.map((url) => new URL(url).origin)));
  });

  test("draws the locale of two players, and their delay", async () => {
    await page.goto(urls[0]);
    await waitForMap("Map of 2 listeners");
    // Without link delays, any site can be a player's nearest.
    const { speaker, listener } = JSON.parse(
      await cluster.runCommand("explain", "1", "2", "--json"),
    );
    await page.locator(`#delays td[title^="${speaker.city} to ${listener.city}"]`).waitFor();
    // The fit centres the map between the players, where only their locale is painted.
    await page.waitForFunction(() => {
      const canvas = document.querySelector("canvas");
      return canvas?.getContext("2d")?.getImageData(canvas.width / 2, canvas.height / 2, 1, 1)
        .data[3];
    });
    await page.hover("#map");
    assert.match(await page.innerText("#tooltip"), /Listeners in view: 2\s+Tokyo: 1\s+London: 1/);
  });

  test("pans, zooms and switches instances", async () => {
    await page.goto(urls[0]);
    await waitForMap("Map of 2 listeners");
    await page.hover("#map");
    await page.mouse.wheel(0, -2000);
    await waitForMap("Map of 2 listeners in cells of 1 m");
    await page.mouse.down();
    await page.mouse.move(640, 0, { steps: 4 });
    await page.mouse.up();
    await waitForMap("Map of 0 listeners");
    await page.click("#fit");
    await waitForMap("Map of 2 listeners");
    await page.fill("#instance", "7");
    await page.press("#instance", "Enter");
    await waitForMap("Map of 1 listeners");
  });

  test("the map and the mixers' figures work by keyboard", async () => {
    await page.goto(urls[0]);
    await waitForMap("Map of 2 listeners");
    await page.focus("#fit");
    await page.keyboard.press("Tab");
    await page.locator("#tooltip", { hasText: "Listeners in view: 2" }).waitFor();
    for (let count = 0; count < 4; count++) await page.keyboard.press("+");
    await waitForMap("Map of 2 listeners in cells of 1 m");
    for (let count = 0; count < 20; count++) await page.keyboard.press("ArrowLeft");
    await waitForMap("Map of 0 listeners");
    await page.keyboard.press("Home");
    await waitForMap("Map of 2 listeners");
    await page.keyboard.press("n");
    await page.locator("#tooltip", { hasText: "Locale of" }).waitFor();

    await page.keyboard.press("Tab");
    assert.match(await page.innerText("#mixer-figures"), /^Mixer 1: available, 1 of .* CPU$/);
    await page.keyboard.press("ArrowDown");
    const bar = await page.evaluateHandle(() => document.activeElement);
    await page.waitForFunction((element) => !element?.isConnected, bar); // A refresh.
    await page.keyboard.press("ArrowRight");
    assert.match(await page.innerText("#mixer-figures"), /^Mixer 3:/);
  });

  test("at 375 px, the delays of 12 sites are legible", async () => {
    const sites = Array.from({ length: 12 }, (_, id) => ({ id, name: `Johannesburg ${id}` }));
    const delays = JSON.parse(await cluster.runCommand("admin", "delays", "--json"));
    delays.city_pairs = sites.flatMap(({ name: speaker_city }) =>
      sites.map(({ name: listener_city }) => ({ speaker_city, listener_city, median_ms: 188 })),
    );
    await page.route("**/v1/delays", (route) => route.fulfill({ json: delays }));
    await page.route("**/v1/map*", (route) => route.fulfill({ json: { locale_count: 0, sites } }));
    await page.setViewportSize({ width: 375, height: 667 });
    await page.goto(urls[0]);
    await page.locator("#delays td").nth(143).waitFor();
    const overflows = await page.locator("#delays td").evaluateAll((cells) =>
      cells.map((cell) => {
        const range = document.createRange();
        range.selectNodeContents(cell);
        return range.getBoundingClientRect().width - cell.getBoundingClientRect().width;
      }),
    );
    assert.ok(Math.max(...overflows) <= 0, `text exceeds a cell by ${Math.max(...overflows)} px`);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  });

  test("a drained, empty mixer has no filled bar", async () => {
    await cluster.runCommand("admin", "member", "drain", "3");
    try {
      await page.goto(urls[0]);
      await page.getByTitle("Mixer 3: draining, 0 of").waitFor();
      const [background, barHeight] = await page.evaluate(() => {
        const mixer = /** @type {Element} */ (document.querySelector('.mixer[data-id="3"]'));
        return [getComputedStyle(mixer).backgroundColor, mixer.firstElementChild?.clientHeight];
      });
      assert.deepEqual([background, barHeight], ["rgba(0, 0, 0, 0)", 1]);
    } finally {
      await cluster.runCommand("admin", "member", "activate", "3");
    }
  });

  test("a site name stays text", async () => {
    await cluster.runCommand("admin", "site", "add", MARKUP_NAME);
    await page.goto(urls[0]);
    await page.locator("#sites").getByText(MARKUP_NAME).waitFor();
    assert.equal(await page.locator("main img").count(), 0);
  });

  test("lists the loss of the leader's site, whose own page offers another controller", async () => {
    cluster.startCommand("talk", "--player-id", "4", "--instance", "8", "--site", "Sao Paulo");
    const { leader } = JSON.parse(await cluster.runCommand("admin", "status", "--json"));
    // Mixers have the IDs 1 to 3, controllers 4 to 6 and etcd members 7 to 9.
    const siteIndex = leader - 4;
    const siteName = ["Tokyo", "London", "Sao Paulo"][siteIndex];
    const survivingPage = await browser.newPage();
    await survivingPage.goto(urls[(siteIndex + 1) % urls.length]);
    await page.goto(urls[siteIndex]);
    await waitForFigure("Listeners", "4");
    await survivingPage.getByTitle("Mixer 3: available, 1 of").waitFor();

    await cluster.runCommand("cluster", "kill", siteName);
    for (const text of ["as the leader", `${siteName}: unreachable`, "Listeners that failed over"]) {
      await survivingPage.locator("#failovers").getByText(text).first().waitFor();
    }
    await survivingPage.close();
    await page.getByRole("alert").getByText("does not answer").waitFor();
    await waitForFigure("Available mixers", "unknown");
    await page.getByRole("alert").getByRole("link").first().click();
    await waitForFigure("Available mixers", "2 / 3");

    await cluster.runCommand("cluster", "start", "all");
    await waitForFigure("Available mixers", "3 / 3");
    await page.getByTitle("Mixer 1: available, 1 of").waitFor();
  });

  test("after the form, offers the cluster's controllers and none from a refused URL", async () => {
    const { origin } = new URL(urls[0]);
    await page.goto(`${origin}/?controllers=foreign.invalid#token=wrong`);
    await page.fill("#token", urls[0].split("#token=")[1]);
    await page.press("#token", "Enter");
    await waitForFigure("Available mixers", "3 / 3");
    await page.route("**/v1/**", (route) => route.abort());
    await page.getByRole("alert").getByText("does not answer").waitFor();
    const otherHosts = urls.slice(1).map((url) => new URL(url).host);
    assert.deepEqual(await page.getByRole("link").allInnerTexts(), otherHosts);
    assert.doesNotMatch(await page.content(), /foreign/);
  });

  test("opened while a new leader lacks reports, logs only the dead mixer", async () => {
    const status = JSON.parse(await cluster.runCommand("admin", "status", "--json"));
    let requestCount = 0;
    await page.route("**/v1/status", (route) => {
      const isWarmingUp = ++requestCount === 1;
      const mixers = status.mixers.map((/** @type {{id: number}} */ mixer) => ({
        ...mixer,
        health: isWarmingUp || mixer.id === 1 ? "unreachable" : "available",
      }));
      return route.fulfill({ json: { ...status, is_warming_up: isWarmingUp, mixers } });
    });
    await page.goto(urls[0]);
    await waitForFigure("Available mixers", "2 / 3");
    const history = await page.innerText("#failovers ol");
    assert.match(history, /Tokyo: unreachable/);
    assert.doesNotMatch(history, /: available/);
  });

  test("reports a dead mixer and its listener's failover", async () => {
    await page.goto(urls[0]);
    await waitForFigure("Available mixers", "3 / 3");
    await cluster.runCommand("cluster", "kill", "mixer-1");
    await waitForFigure("Available mixers", "2 / 3");
    await page.getByText("Tokyo: unreachable (mixer 1)").waitFor();
    await page.getByText("Listeners that failed over").first().waitFor();
  });

  test("shows a dead site at once, and counts failovers against it after a reload", async () => {
    const countFailovers = async (/** @type {string} */ site) =>
      Number(await page.locator("#sites tr", { hasText: site }).locator("td").last().innerText());
    await cluster.runCommand("cluster", "start", "all");
    await page.setViewportSize({ width: 1366, height: 768 });
    await page.goto(urls[0]);
    await page.getByTitle("Mixer 1: available, 1 of").waitFor();
    const oldCounts = [await countFailovers("Tokyo"), await countFailovers("London")];

    await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
    const oldHistory = await cluster.runCommand("admin", "failovers");
    await cluster.runCommand("cluster", "kill", "mixer-1");
    while ((await cluster.runCommand("admin", "failovers")) === oldHistory);
    await page.reload();
    const banner = page.locator("#problems", { hasText: "Tokyo is down" });
    const box = await banner.boundingBox();
    assert.ok(box && box.y + box.height <= 768);
    assert.ok((await countFailovers("Tokyo")) > oldCounts[0]);
    assert.equal(await countFailovers("London"), oldCounts[1]);
    await page.reload();
    await page.getByText("Listeners that failed over from Tokyo").first().waitFor();
  });

  test("the support token shows a player's failover, and nothing else", async () => {
    const token = await cluster.runCommand("keys", "bearer-token", "support");
    await page.goto(`${urls[0].split("#")[0]}#token=${token.trim()}`);
    await page.getByText("needs the admin token").waitFor();
    await page.fill("#player-id", "1");
    await page.press("#player-id", "Enter");
    await page.getByText(/Player 1 is near .* Mixers in Tokyo did not answer/).waitFor();
    await page.getByText(/failover from mixer 1 in Tokyo, gap \d+ ms/).first().waitFor();
    assert.ok(await page.locator("main").isHidden());

    await page.fill("#player-id", MARKUP_NAME);
    await page.press("#player-id", "Enter");
    await page.locator("#player").getByText("is not an integer").waitFor();
    assert.equal(await page.locator("#player :is(img, tbody tr)").count(), 0);
  });

  test("reports the loss of the quorum and keeps showing the map", async () => {
    await cluster.runCommand("cluster", "kill", "etcd");
    await page.goto(urls[0]);
    await page.getByRole("alert").getByText("no quorum").waitFor();
    await waitForMap("Map of 2 listeners");
  });
});
