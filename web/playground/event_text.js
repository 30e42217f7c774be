/** @import { ChannelEvent, ClientEvent } from "./bridge.js" */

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
export const ChannelEventType = {
  JOINED: 0,
  LEFT: 1,
  SPEAKER_STARTED: 2,
  SPEAKER_STOPPED: 3,
  INCOMPLETE: 4,
  FULL: 5,
};

/** @param {ChannelEvent} event */
export function describeRadioEvent(event) {
  const duration = `${Math.round(event.duration_ms)} ms`;
  return {
    [ChannelEventType.JOINED]: "You have joined the radio channel",
    [ChannelEventType.LEFT]: "You have left the radio channel",
    [ChannelEventType.INCOMPLETE]: `Radio voices may have been missing for ${duration}`,
    [ChannelEventType.FULL]: `Over 4 voices were on the radio for ${duration}`,
  }[event.type];
}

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
