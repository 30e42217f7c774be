const MIN_INTERVAL_MS = 150;
const MAX_INTERVAL_MS = 1000;

/** Repeats a task while the page is visible. Runs never overlap. */
export class Poller {
  /** @type {Error | undefined} The failure of the latest run. */
  error;
  #nextRunTime = 0;
  #isRunning = false;

  /**
   * @param {() => Promise<void>} task
   * @param {() => void} handleCompletion
   */
  constructor(task, handleCompletion) {
    setInterval(async () => {
      if (this.#isRunning || document.hidden || performance.now() < this.#nextRunTime) return;
      this.#isRunning = true;
      this.#nextRunTime = performance.now() + MAX_INTERVAL_MS;
      this.error = await task().catch((error) => error);
      this.#isRunning = false;
      handleCompletion();
    }, MIN_INTERVAL_MS);
  }

  requestRun() {
    this.#nextRunTime = 0;
  }
}
