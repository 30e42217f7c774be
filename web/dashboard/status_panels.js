/** @import { Delays, LocaleMap, Site, SiteCapacity, Status } from "./api.js" */
import { formatCount, formatPercent, getElement, renderFigures } from "../common/dom.js";

/** @type {(status: Status, map: LocaleMap, delays: Delays) => void} */
export function renderSummary(status, map, delays) {
  const availableCount = status.mixers.filter((mixer) => mixer.health === "available").length;
  const { measured } = delays;
  /** @param {number} percent */
  const formatMeasured = (percent) => (measured.listener_count > 0 ? formatPercent(percent) : "–");
  const causes = [measured.overhead_percent, measured.full_site_percent, measured.conflict_percent];
  renderFigures({
    Listeners: formatCount(status.listener_count),
    "Available mixers": `${availableCount} / ${status.mixers.length}`,
    [`Over ${delays.budget_ms} ms, measured`]: formatMeasured(measured.pair_miss_percent),
    "Overhead / full site / conflict": causes.map(formatMeasured).join(" / "),
    "Too far apart": formatMeasured(measured.physics_percent),
    Locales: formatCount(map.locale_count),
    Policy: status.policy,
    "Placement time, p99": `${Math.ceil(status.solve_p99_ms)} ms`,
    "Map version": formatCount(status.epoch),
    Leader: `controller ${status.leader}`,
  });
}

export function clearSummary() {
  for (const figure of document.querySelectorAll("#summary dd")) figure.textContent = "unknown";
  getElement("#problems").hidden = true;
}

/** @type {(status: Status, sites: Site[], capacities: SiteCapacity[]) => void} */
export function renderProblems(status, sites, capacities) {
  const problems = sites.flatMap(({ name }) => {
    const mixers = status.mixers.filter((mixer) => mixer.site === name);
    const downCount = mixers.filter((mixer) => mixer.health === "unreachable").length;
    if (downCount === 0) return [];
    return downCount === mixers.length
      ? `${name} is down.`
      : `${name} lacks ${downCount} of ${mixers.length} mixers.`;
  });
  const refusedCount = capacities.reduce((sum, site) => sum + site.refused_count, 0);
  if (refusedCount > 0) problems.push(`Players being refused: ${formatCount(refusedCount)}.`);
  const banner = getElement("#problems");
  banner.hidden = problems.length === 0;
  // A screen reader announces each assignment.
  if (banner.textContent !== problems.join(" ")) banner.textContent = problems.join(" ");
}
