import { v7, validate, version } from "uuid";

const stepMs = 1000;
/** The longest bound that a function may have. */
const leadLastsMs = 3_600_000;

const bootedAt = () => Date.now() - performance.now();

/** The cluster's clock. A phone's own may be hours out, and a request ID that is too old or too new is refused. */
export class Clock {
  /** From the device's wall clock, because a monotonic one stands still while the device sleeps. */
  offsetMs = 0;
  #bootedAt = bootedAt();
  /** The latest time that an entry has told, and when. */
  #lead = { time: -Infinity, at: 0 };

  /** The device has slept since an entry last told the time, or its date has been set. Only an entry can say which. */
  get doubted(): boolean {
    return Math.abs(bootedAt() - this.#bootedAt) > stepMs;
  }

  set(clusterTime: number): void {
    [this.offsetMs, this.#bootedAt] = [clusterTime - Date.now(), bootedAt()];
    const [at, lead] = [performance.now(), this.#lead];
    const sinceMs = at - lead.at;
    if (clusterTime > lead.time + sinceMs - stepMs || sinceMs > leadLastsMs) this.#lead = { time: clusterTime, at };
  }

  /** The time that a call says it was sent at. That shows an entry that it has been frozen, so such an entry must not set it back. */
  latest(): number {
    return Math.max(this.now(), Math.floor(this.#lead.time + performance.now() - this.#lead.at));
  }

  now(): number {
    return Date.now() + this.offsetMs;
  }

  newId(): string {
    return v7({ msecs: this.now() });
  }
}

/** Gives zero for any ID but a UUIDv7. */
export function timeOfId(id: string): number {
  return validate(id) && version(id) === 7 ? Number.parseInt(id.slice(0, 8) + id.slice(9, 13), 16) : 0;
}
