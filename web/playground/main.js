/** @import { Cluster } from "./bridge.js" */
import { getElement } from "../common/dom.js";
import { AuthenticationError, fetchJson, storeTokenFromUrl } from "../common/http.js";
import { Poller } from "../common/poller.js";
import { AudioDevice } from "./audio_device.js";
import { Bridge } from "./bridge.js";
import { Controls } from "./controls.js";
import { SitePanel } from "./site_panel.js";
import { Visit } from "./visit.js";
import { readVoiceInput } from "./voice_options.js";
import { WorldView } from "./world_view.js";

const BLOCKS_PER_INPUT = 4;
const METER_RANGE_DB = 70;

/** @type {Cluster | undefined} */ let cluster;
/** @type {Promise<AudioDevice> | undefined} */ let audioDeviceRequest;
/** @type {AudioDevice | undefined} */ let audioDevice;
/** @type {Bridge | undefined} */ let bridge;
/** @type {Visit | undefined} */ let visit;
/** @type {Error | undefined} */ let actionError;
let blockCount = 0;

function renderError() {
  const error = poller.error ?? actionError;
  const banner = getElement("#error");
  banner.hidden = !error;
  banner.textContent =
    error instanceof AuthenticationError
      ? "Open the URL that `localemix playground` printed, with its token."
      : (error?.message ?? "");
}

/** Shows the failure of `action` until the next action. @param {Promise<unknown> | void} action */
async function reportAction(action) {
  actionError = await Promise.resolve(action).then(
    () => undefined,
    (error) => error,
  );
  poller.requestRun();
}

async function refreshCluster() {
  cluster = /** @type {Cluster} */ (await fetchJson("v1/cluster"));
  sitePanel.renderSites(cluster.sites);
}

/** The audio clock paces the inputs too: it runs in a hidden tab. @param {ArrayBuffer} samples */
function sendMicrophoneBlock(samples) {
  controls.advancePose();
  if (blockCount++ % BLOCKS_PER_INPUT === 0) {
    const { input } = controls;
    bridge?.sendMessage({ ...input, ...readVoiceInput(input, visit?.snapshot?.avatars ?? []) });
  }
  bridge?.sendMessage(samples);
}

/** @param {number} siteId */
async function joinWorld(siteId) {
  audioDevice = await (audioDeviceRequest ??= AudioDevice.openDevice(sendMicrophoneBlock));
  leaveWorld();
  controls.resetPose();
  visit = new Visit(cluster?.sites ?? []);
  bridge = new Bridge(siteId, {
    handleMix: (samples) => audioDevice?.playMix(samples),
    handleSnapshot: (snapshot) => {
      visit?.applySnapshot(snapshot, controls.input);
      sitePanel.highlightSite(snapshot.mixer_id === 0 ? undefined : snapshot.site);
    },
    handleError: (error) => {
      leaveWorld();
      reportAction(Promise.reject(error));
    },
  });
  getElement("#join").hidden = true;
}

function leaveWorld() {
  bridge?.close();
  visit?.clearPanels();
  bridge = visit = undefined;
  sitePanel.highlightSite(undefined);
  getElement("#join").hidden = false;
}

function drawFrame() {
  controls.advancePose();
  if (cluster) worldView.drawWorld(cluster.hearing_range, visit);
  const meters = document.querySelectorAll("meter");
  audioDevice?.measureLevels().forEach((level, channel) => {
    meters[channel].value = Math.max(1 + level / METER_RANGE_DB, 0);
  });
  requestAnimationFrame(drawFrame);
}

const controls = new Controls(() => reportAction(audioDevice?.openMicrophone()));
const worldView = new WorldView(controls);
const sitePanel = new SitePanel((site, action) => {
  if (action === "kill") visit?.recordKill(site.id);
  reportAction(fetchJson(`v1/sites/${site.id}/${action}`, "POST"));
});
const poller = new Poller(refreshCluster, renderError);

getElement("#join").onsubmit = (event) => {
  event.preventDefault();
  reportAction(joinWorld(Number(/** @type {HTMLSelectElement} */ (getElement("#city")).value)));
};
getElement("#leave").onclick = leaveWorld;
window.onhashchange = storeTokenFromUrl;
storeTokenFromUrl();
drawFrame();
