/** @import { PlayerHistory, PlayerMinute } from "./api.js" */
import { createRow, formatPercent, getElement } from "../common/dom.js";
import { fetchJson } from "../common/http.js";

/** @param {PlayerHistory} player */
function describePlayer({ player_id, connection, is_muted, is_banned, history, ...player }) {
  const sentences = [
    connection
      ? `Player ${player_id} is near ${connection.nearest_site}, on mixer ${connection.mixer} in ` +
        `${connection.site}.`
      : `Player ${player_id} is not connected.`,
  ];
  if (is_muted) sentences.push("Muted by a moderator.");
  if (is_banned) sentences.push("Banned.");
  if (player.kicked_at_ms > 0)
    sentences.push(`Kicked at ${new Date(player.kicked_at_ms).toLocaleString()}.`);
  if (history.length === 0) sentences.push("No mixer has a report from the last hour.");
  const sites = new Set(player.unreachable_mixers?.map((mixer) => mixer.site));
  if (sites.size > 0) sentences.push(`Mixers in ${[...sites].join(", ")} did not answer.`);
  return sentences.join(" ");
}

/** @param {PlayerMinute} minute */
function describeEvents({ failover, refused_join_count, notices }) {
  const events = Object.entries(notices).map(
    ([reason, count]) => `${reason.replaceAll("_", " ")} × ${count}`,
  );
  if (refused_join_count > 0) events.unshift(`join refused × ${refused_join_count}`);
  if (failover) {
    const source = `mixer ${failover.failed_mixer} in ${failover.failed_site}`;
    events.unshift(`failover from ${source}, gap ${failover.max_gap_ms} ms`);
  }
  return events.join("; ");
}

/** @param {PlayerMinute} minute */
function createMinuteRow(minute) {
  const hasSpeech = minute.speech_seconds > 0;
  return createRow(
    new Date(minute.time).toLocaleTimeString([], { timeStyle: "short" }),
    `${minute.mixer} in ${minute.site}`,
    `${minute.round_trip_ms} ms`,
    `${Math.round(minute.speech_seconds)} s`,
    hasSpeech ? `${minute.mean_delay_ms} / ${minute.max_delay_ms} ms` : "–",
    [minute.mix_loss_percent, minute.frame_loss_percent].map(formatPercent).join(" / "),
    String(minute.glitch_count),
    describeEvents(minute),
  );
}

/** Looks up the player whose ID the form has. It needs only the support token. */
export function addPlayerLookup() {
  let requestCount = 0;
  getElement("#lookup").onsubmit = async (event) => {
    event.preventDefault();
    const requestNumber = ++requestCount;
    const id = /** @type {HTMLInputElement} */ (getElement("#player-id")).value.trim();
    /** @type {PlayerHistory | Error} */
    const result = await fetchJson(`v1/players/${encodeURIComponent(id)}`).catch((error) => error);
    if (requestNumber !== requestCount) return;
    const minutes = result instanceof Error ? [] : [...result.history].reverse();
    getElement("#player").hidden = false;
    getElement("#player p").textContent =
      result instanceof Error ? result.message || "Sign in first." : describePlayer(result);
    getElement("#player table").hidden = minutes.length === 0;
    getElement("#player tbody").replaceChildren(...minutes.map(createMinuteRow));
  };
  getElement("#player button").onclick = () => {
    getElement("#player").hidden = true;
    getElement("#player-id").focus();
  };
}
