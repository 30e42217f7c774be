// The parts of AudioWorkletGlobalScope in use. TypeScript's DOM library lacks them.
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;
