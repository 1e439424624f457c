import { v7 } from "uuid";

const stepMs = 1000;

const bootedAt = () => Date.now() - performance.now();

/** The cluster's clock. A phone's own may be hours out, and a request ID that is too old or too new is refused. */
export class Clock {
  /** From the device's wall clock, because a monotonic one stands still while the device sleeps. */
  offsetMs = 0;
  #bootedAt = bootedAt();

  /** The device has slept since an entry last told the time, or its date has been set. Only an entry can say which. */
  get doubted(): boolean {
    return Math.abs(bootedAt() - this.#bootedAt) > stepMs;
  }

  set(clusterTime: number): void {
    [this.offsetMs, this.#bootedAt] = [clusterTime - Date.now(), bootedAt()];
  }

  now(): number {
    return Date.now() + this.offsetMs;
  }

  newId(): string {
    return v7({ msecs: this.now() });
  }
}
