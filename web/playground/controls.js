/** @import { Input } from "./bridge.js" */
import { getElement } from "../common/dom.js";

const WALKING_SPEED = 6; // Metres per second. The token allows 10.
const TURNING_SPEED = 2.5; // Radians per second.
const MAX_STEP_SECONDS = 0.1;

/** Turns the keyboard and the mouse into the visitor's pose and push-to-talk state. */
export class Controls {
  /** @type {Input} */
  input = { x: 0, y: 0, yaw: 0, velocity_x: 0, velocity_y: 0, is_talking: false };
  /** @type {[number, number] | undefined} */
  destination;
  /** @type {Set<string>} */
  #pressedKeys = new Set();
  #stepTime = 0;

  /** @param {() => void} handleTalkStart */
  constructor(handleTalkStart) {
    const button = getElement("#talk");
    const setTalking = (/** @type {boolean} */ isTalking) => {
      if (isTalking && !this.input.is_talking) handleTalkStart();
      this.input.is_talking = isTalking;
      button.ariaPressed = String(isTalking);
    };
    button.onpointerdown = ({ pointerId }) => {
      button.setPointerCapture(pointerId);
      setTalking(true);
    };
    button.onlostpointercapture = () => setTalking(false);
    window.onkeydown = (event) => {
      if (event.target instanceof HTMLSelectElement || event.ctrlKey || event.metaKey) return;
      if (event.code.startsWith("Arrow")) event.preventDefault();
      if (event.code === "KeyT") setTalking(true);
      this.#pressedKeys.add(event.code);
    };
    window.onkeyup = ({ code }) => {
      if (code === "KeyT") setTalking(false);
      this.#pressedKeys.delete(code);
    };
    window.onblur = () => {
      setTalking(false);
      this.#pressedKeys.clear();
    };
  }

  /** Returns to the origin, where each visit starts. */
  resetPose() {
    Object.assign(this.input, { x: 0, y: 0, yaw: 0 });
    this.destination = undefined;
  }

  advancePose() {
    const now = performance.now();
    const seconds = Math.min((now - this.#stepTime) / 1000, MAX_STEP_SECONDS);
    this.#stepTime = now;
    const [directionX, directionY] = this.#chooseDirection(WALKING_SPEED * seconds);
    const scale = WALKING_SPEED / (Math.hypot(directionX, directionY) || 1);
    const { input } = this;
    input.velocity_x = directionX * scale;
    input.velocity_y = directionY * scale;
    input.x += input.velocity_x * seconds;
    input.y += input.velocity_y * seconds;
    input.yaw += (this.#readKeys("KeyQ") - this.#readKeys("KeyE")) * TURNING_SPEED * seconds;
  }

  /** @param {number} stepLength */
  #chooseDirection(stepLength) {
    const east = this.#readKeys("KeyD", "ArrowRight") - this.#readKeys("KeyA", "ArrowLeft");
    const north = this.#readKeys("KeyW", "ArrowUp") - this.#readKeys("KeyS", "ArrowDown");
    if (this.destination && !east && !north) {
      const offset = [this.destination[0] - this.input.x, this.destination[1] - this.input.y];
      if (Math.hypot(...offset) > stepLength) return offset;
    }
    this.destination = undefined;
    return [east, north];
  }

  /** Returns 1 if any of `codes` is pressed, and otherwise 0. @param {string[]} codes */
  #readKeys(...codes) {
    return Number(codes.some((code) => this.#pressedKeys.has(code)));
  }
}
