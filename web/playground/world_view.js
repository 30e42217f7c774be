/** @import { Avatar, ClientEvent, Pose } from "./bridge.js" */
/** @import { Controls } from "./controls.js" */
/** @import { Visit } from "./visit.js" */
import { Camera } from "../common/camera.js";
import { getElement, getSiteColor } from "../common/dom.js";
import { isOptionSelected, readVoiceInput, WALL_X } from "./voice_options.js";

const VIEW_TO_RANGE_RATIO = 2.15;
const GRID_METRES = 10;
const AVATAR_RADIUS_PIXELS = 9;
const GRID_COLOR = "#161e2d";
const TEXT_COLOR = "#e4e9f2";
const RANGE_COLOR = "#4cc9f0";
const WALL_COLOR = "#8a6d4b";
const HALO_FLOOR_DB = -60;

/** Draws the world around the visitor, with north up. */
export class WorldView {
  #canvas = /** @type {HTMLCanvasElement} */ (getElement("#map"));
  #context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
  #camera = new Camera();
  #controls;

  /** @param {Controls} controls */
  constructor(controls) {
    this.#controls = controls;
    new ResizeObserver(() => this.#camera.matchCanvas(this.#canvas)).observe(this.#canvas);
    this.#canvas.onpointerdown = this.#canvas.onpointermove = ({ buttons, offsetX, offsetY }) => {
      if (buttons === 1) controls.destination = this.#camera.toWorld(offsetX, offsetY);
    };
  }

  /** @type {(hearingRange: number, visit: Visit | undefined) => void} */
  drawWorld(hearingRange, visit) {
    const camera = this.#camera;
    const { input, destination } = this.#controls;
    camera.centerX = input.x;
    camera.centerY = input.y;
    camera.scale = Math.min(camera.width, camera.height) / (VIEW_TO_RANGE_RATIO * hearingRange);
    this.#context.reset();
    this.#context.scale(devicePixelRatio, devicePixelRatio);
    this.#context.font = "12px system-ui, sans-serif";
    this.#context.textAlign = "center";
    this.#drawGrid();
    this.#drawAt(input, () => this.#drawRange(hearingRange));
    this.#drawVoiceOptions(input);
    for (const avatar of visit?.snapshot?.avatars ?? []) {
      const isInRange = Math.hypot(avatar.x - input.x, avatar.y - input.y) <= hearingRange;
      const level = visit?.speakers.get(avatar.player_id);
      if (level) this.#drawAt(avatar, () => this.#drawVoice(avatar, level));
      this.#drawAt(avatar, () => {
        this.#context.globalAlpha = isInRange ? 1 : 0.4;
        this.#drawAvatar(avatar, avatar.name, getSiteColor(avatar.site));
      });
    }
    if (destination) {
      this.#drawAt({ x: destination[0], y: destination[1] }, () => this.#fillDisc(3, TEXT_COLOR));
    }
    this.#drawAt(input, () => {
      if (input.is_talking) this.#fillDisc(2.5 * AVATAR_RADIUS_PIXELS, `${TEXT_COLOR}30`);
      this.#drawAvatar(input, "You", TEXT_COLOR);
    });
  }

  /**
   * Calls `draw` with the origin at a world position.
   * @type {(position: {x: number, y: number}, draw: () => void) => void}
   */
  #drawAt({ x, y }, draw) {
    this.#context.save();
    this.#context.translate(...this.#camera.toScreen(x, y));
    draw();
    this.#context.restore();
  }

  /** @type {(radius: number, color: string) => void} */
  #fillDisc(radius, color) {
    this.#context.fillStyle = color;
    this.#context.beginPath();
    this.#context.arc(0, 0, radius, 0, 2 * Math.PI);
    this.#context.fill();
  }

  #drawGrid() {
    const { width, height, scale } = this.#camera;
    const step = Math.max(GRID_METRES * scale, 1);
    const [originX, originY] = this.#camera.toScreen(0, 0);
    this.#context.fillStyle = GRID_COLOR;
    for (let x = originX % step; x < width; x += step) this.#context.fillRect(x, 0, 1, height);
    for (let y = originY % step; y < height; y += step) this.#context.fillRect(0, y, width, 1);
  }

  /** @param {number} hearingRange */
  #drawRange(hearingRange) {
    const context = this.#context;
    const radius = hearingRange * this.#camera.scale;
    for (const share of [0.25, 0.5, 0.75, 1]) this.#fillDisc(share * radius, `${RANGE_COLOR}0a`);
    context.strokeStyle = context.fillStyle = `${RANGE_COLOR}90`;
    context.setLineDash([4, 6]);
    context.stroke();
    context.fillText(`Hearing range, ${hearingRange} m`, 0, radius - 16);
  }

  /** @param {Pose} pose */
  #drawVoiceOptions(pose) {
    const context = this.#context;
    const { voice_range, ear_offset_x, ear_offset_y } = readVoiceInput(pose, []);
    if (voice_range) {
      this.#drawAt(pose, () => this.#fillDisc(voice_range * this.#camera.scale, `${TEXT_COLOR}20`));
    }
    if (isOptionSelected("wall")) {
      context.fillStyle = WALL_COLOR;
      context.fillRect(this.#camera.toScreen(WALL_X, 0)[0] - 2, 0, 4, this.#camera.height);
    }
    if (isOptionSelected("camera")) {
      const camera = { x: pose.x + ear_offset_x, y: pose.y + ear_offset_y, yaw: pose.yaw };
      this.#drawAt(camera, () => this.#drawAvatar(camera, "Your ears", `${TEXT_COLOR}70`));
    }
  }

  /**
   * Draws a halo that follows the level, and a line to the visitor with the delay.
   * @type {(avatar: Avatar, level: ClientEvent) => void}
   */
  #drawVoice(avatar, { level_db, delay_ms }) {
    const context = this.#context;
    const { centerX, centerY, scale } = this.#camera;
    const [visitorX, visitorY] = [(centerX - avatar.x) * scale, (avatar.y - centerY) * scale];
    const color = getSiteColor(avatar.site);
    const haloWidth = Math.max(level_db - HALO_FLOOR_DB, 0) / 2;
    context.globalAlpha = 0.18;
    this.#fillDisc(AVATAR_RADIUS_PIXELS + haloWidth, color);
    this.#fillDisc(AVATAR_RADIUS_PIXELS + haloWidth / 2, color);
    context.globalAlpha = 0.45;
    context.strokeStyle = color;
    context.beginPath();
    context.moveTo(0, 0);
    context.lineTo(visitorX, visitorY);
    context.stroke();
    context.globalAlpha = 1;
    context.fillText(`${delay_ms.toFixed(0)} ms`, 0, -3 * AVATAR_RADIUS_PIXELS);
  }

  /** @type {(pose: Pose, name: string, color: string) => void} */
  #drawAvatar({ yaw }, name, color) {
    const context = this.#context;
    context.fillStyle = TEXT_COLOR;
    context.fillText(name, 0, 3 * AVATAR_RADIUS_PIXELS);
    context.fillStyle = color;
    context.rotate(-yaw);
    context.beginPath();
    context.arc(0, 0, AVATAR_RADIUS_PIXELS, -0.25 * Math.PI, 1.25 * Math.PI);
    context.lineTo(0, -Math.SQRT2 * AVATAR_RADIUS_PIXELS); // Points along the heading.
    context.fill();
  }
}
