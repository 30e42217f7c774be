// Usage: node tests/web/measure_dashboard.js DASHBOARD_URL SCREENSHOT_FILE [ZOOM_STEPS]
// Saves a screenshot, and prints the times between animation frames while the map is zoomed.
import { launchBrowser } from "./support.js";

const [url, screenshotFile, zoomSteps = "0"] = process.argv.slice(2);
const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1920, height: 1000 } });
await page.goto(url);
await page.locator('#map[aria-label*="listeners"]').waitFor();
for (let step = 0; step < Number(zoomSteps); ++step) await page.click("#zoom-in");
await page.waitForTimeout(5000); // For the zoomed view and the panels.
await page.screenshot({ path: screenshotFile });

const frameTimes = await page.locator("#map").evaluate(async (canvas) => {
  const times = [];
  for (let frame = 0; frame < 300; ++frame) {
    const start = performance.now();
    const deltaY = frame % 60 < 30 ? -10 : 10;
    canvas.dispatchEvent(new WheelEvent("wheel", { deltaY, clientX: 500, clientY: 500 }));
    await new Promise(requestAnimationFrame);
    times.push(performance.now() - start);
  }
  return times.sort((a, b) => a - b);
});
console.log(
  `frame time: median ${frameTimes[149].toFixed(1)} ms, p99 ${frameTimes[296].toFixed(1)} ms`,
);
await browser.close();
