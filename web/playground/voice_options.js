/** @import { Avatar, Pose, VoiceInput } from "./bridge.js" */
import { getElement } from "../common/dom.js";

const WHISPER_RANGE = 5; // Metres.
export const WALL_X = 3; // The wall runs from north to south.
const CAMERA_DISTANCE = 10; // Metres behind the visitor. The token allows that.
const MAX_FILTER_COUNT = 32;

/** @param {string} name */
export function isOptionSelected(name) {
  return /** @type {HTMLInputElement} */ (getElement(`#voice input[name=${name}]`)).checked;
}

/**
 * Turns the check boxes into what a game would pass to the library.
 * @type {(pose: Pose, avatars: Avatar[]) => VoiceInput}
 */
export function readVoiceInput({ x, yaw }, avatars) {
  const cameraDistance = isOptionSelected("camera") ? CAMERA_DISTANCE : 0;
  const isBehindWall = (/** @type {Avatar} */ avatar) => avatar.x < WALL_X !== x < WALL_X;
  const muffled = isOptionSelected("wall") ? avatars.filter(isBehindWall) : [];
  return {
    voice_range: isOptionSelected("whisper") ? WHISPER_RANGE : undefined,
    ear_offset_x: Math.sin(yaw) * cameraDistance,
    ear_offset_y: -Math.cos(yaw) * cameraDistance,
    is_loud: isOptionSelected("loud"),
    is_spectator: isOptionSelected("spectator"),
    has_radio: isOptionSelected("radio"),
    muffled_player_ids: muffled.slice(0, MAX_FILTER_COUNT).map(({ player_id }) => player_id),
  };
}
