/** @import { ClientEvent } from "./bridge.js" */

// Constants of localemix.h.
export const STATE_NAMES = ["Connecting", "Connected", "Reconnecting", "Disconnected"];
export const EventType = {
  STATE_CHANGED: 0,
  SPEAKER_LEVEL: 1,
  SPEAKER_STOPPED: 2,
  POSITION_CLAMPED: 3,
  OVER_BUDGET: 4,
  OVER_BUDGET_CLEARED: 5,
  REFUSED_FOR_LOAD: 6,
  LATE: 7,
  STALE_POSITION: 8,
  INCOMPLETE: 9,
};

/** @type {(event: ClientEvent, speakerName?: string) => string} */
export function describeEvent(event, speakerName = "A voice") {
  const duration = `${Math.round(event.duration_ms)} ms`;
  const descriptions = {
    [EventType.STATE_CHANGED]: STATE_NAMES[event.state],
    [EventType.POSITION_CLAMPED]: "You moved faster than the speed limit",
    [EventType.OVER_BUDGET]: `${speakerName} reaches you slowly, in ${Math.round(event.delay_ms)} ms`,
    [EventType.OVER_BUDGET_CLEARED]: `${speakerName} reaches you quickly again`,
    [EventType.REFUSED_FOR_LOAD]: `The busy server left out distant voices for ${duration}`,
    [EventType.LATE]: `${speakerName} arrived too late to play, for ${duration}`,
    [EventType.STALE_POSITION]: `${speakerName} was left out for ${duration}: position unknown`,
    [EventType.INCOMPLETE]: `Voices may have been missing for ${duration}`,
  };
  return descriptions[event.type] ?? event.text;
}
