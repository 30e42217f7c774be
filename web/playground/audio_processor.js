// Runs on the audio thread. Posts the microphone in blocks, and plays the mix that answers each.

const BLOCK_FRAME_COUNT = 512;
const SPARE_BLOCK_COUNT = 3;
const TRIM_INTERVAL_FRAME_COUNT = 48000;

class VoiceProcessor extends AudioWorkletProcessor {
  #microphoneBlock = new Float32Array(BLOCK_FRAME_COUNT);
  #microphoneIndex = 0;
  /** @type {Float32Array[]} Interleaved stereo. */
  #mixBlocks = [];
  #mixIndex = 0;
  #minBlockCount = Infinity; // Since the last trim.
  #framesSinceTrim = 0;

  constructor() {
    super();
    this.port.onmessage = ({ data }) => this.#mixBlocks.push(new Float32Array(data));
  }

  /** @type {(inputs: Float32Array[][], outputs: Float32Array[][]) => boolean} */
  process([[microphone]], [[left, right]]) {
    for (let index = 0; index < left.length; index++) this.#captureSample(microphone?.[index] ?? 0);
    this.#playMix(left, right);
    this.#trimBacklog(left.length);
    return true;
  }

  /** @param {number} sample */
  #captureSample(sample) {
    this.#microphoneBlock[this.#microphoneIndex++] = sample;
    if (this.#microphoneIndex < BLOCK_FRAME_COUNT) return;
    this.port.postMessage(this.#microphoneBlock.buffer);
    this.#microphoneIndex = 0;
  }

  /** @type {(left: Float32Array, right: Float32Array) => void} */
  #playMix(left, right) {
    for (let index = 0; index < left.length && this.#mixBlocks.length > 0; index++) {
      const block = this.#mixBlocks[0];
      left[index] = block[this.#mixIndex++];
      right[index] = block[this.#mixIndex++];
      if (this.#mixIndex < block.length) continue;
      this.#mixBlocks.shift();
      this.#mixIndex = 0;
    }
  }

  /**
   * Each underrun lengthens the queue. This drops the blocks that a whole interval did not need.
   * @param {number} frameCount
   */
  #trimBacklog(frameCount) {
    this.#minBlockCount = Math.min(this.#minBlockCount, this.#mixBlocks.length);
    this.#framesSinceTrim += frameCount;
    if (this.#framesSinceTrim < TRIM_INTERVAL_FRAME_COUNT) return;
    this.#mixBlocks.splice(1, this.#minBlockCount - SPARE_BLOCK_COUNT);
    this.#minBlockCount = Infinity;
    this.#framesSinceTrim = 0;
  }
}

registerProcessor("voice", VoiceProcessor);
