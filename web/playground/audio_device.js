const SAMPLE_RATE = 48000;

/** The browser's loudspeakers and microphone. */
export class AudioDevice {
  #context;
  #processor;
  #analysers;
  /** @type {Promise<void> | undefined} */
  #microphoneRequest;

  /**
   * Call in response to a click. Without a microphone, the blocks hold silence.
   * @param {(samples: ArrayBuffer) => void} handleMicrophoneBlock
   */
  static async openDevice(handleMicrophoneBlock) {
    const context = new AudioContext({ sampleRate: SAMPLE_RATE });
    await context.audioWorklet.addModule("audio_processor.js");
    const device = new AudioDevice(context);
    device.#processor.port.onmessage = ({ data }) => handleMicrophoneBlock(data);
    return device;
  }

  /** @param {AudioContext} context */
  constructor(context) {
    this.#context = context;
    this.#processor = new AudioWorkletNode(context, "voice", {
      channelCount: 1,
      channelCountMode: "explicit",
      outputChannelCount: [2],
    });
    this.#processor.connect(context.destination);
    const splitter = this.#processor.connect(new ChannelSplitterNode(context));
    this.#analysers = [new AnalyserNode(context), new AnalyserNode(context)];
    this.#analysers.forEach((analyser, channel) => splitter.connect(analyser, channel));
  }

  /** Asks for permission on the first call, and again after a refusal. */
  async openMicrophone() {
    this.#microphoneRequest ??= navigator.mediaDevices.getUserMedia({ audio: true }).then(
      (stream) => void this.#context.createMediaStreamSource(stream).connect(this.#processor),
      (error) => {
        this.#microphoneRequest = undefined;
        throw new Error(`Cannot open the microphone: ${error.message}`);
      },
    );
    await this.#microphoneRequest;
  }

  /** @param {ArrayBuffer} samples */
  playMix(samples) {
    this.#processor.port.postMessage(samples, [samples]);
  }

  /** Returns the level of the left and of the right output, in dBFS. */
  measureLevels() {
    return this.#analysers.map((analyser) => {
      const samples = new Float32Array(analyser.fftSize);
      analyser.getFloatTimeDomainData(samples);
      return 20 * Math.log10(Math.hypot(...samples) / Math.sqrt(samples.length));
    });
  }
}
