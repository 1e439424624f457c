import { v7 } from "uuid";

/** The cluster's clock. A phone's own may be hours out, and a request ID that is too old or too new is refused. */
export class Clock {
  /** From the device's wall clock, because a monotonic one stands still while the device sleeps. */
  offsetMs = 0;

  set(clusterTime: number): void {
    this.offsetMs = clusterTime - Date.now();
  }

  now(): number {
    return Date.now() + this.offsetMs;
  }

  newId(): string {
    return v7({ msecs: this.now() });
  }
}
