const stepMs = 1000;
const answerWithinMs = 5000;
/** The longest bound that a function may have. */
const leadLastsMs = 3_600_000;

/** Sent by a client that can't vouch for any time. Zero would have the entry go by the request ID's date. */
const noTime = 1;

const bootedAt = () => Date.now() - performance.now();

/** The cluster's clock. A phone's own may be hours out, and a request ID that is too old or too new is refused. */
export class Clock {
  /** From the device's wall clock, because a monotonic one stands still while the device sleeps. */
  offsetMs = 0;
  #bootedAt = bootedAt();
  /** The latest time that an entry has told, and when. */
  #lead = { time: -Infinity, at: 0 };
  /** The first node to tell the time. */
  #teller = "";
  /** Another has told it too. */
  witnessed = false;

  /** The device has slept since an entry last told the time, or its date has been set. Only an entry can say which. */
  get doubted(): boolean {
    return Math.abs(bootedAt() - this.#bootedAt) > stepMs;
  }

  /** Ignores a late answer, which may be as old as a pause of either side. */
  set(node: string, clusterTime: number, askedOn: number): void {
    if (Date.now() - askedOn > answerWithinMs) return;
    this.#teller ||= node;
    this.witnessed ||= node !== this.#teller;
    [this.offsetMs, this.#bootedAt] = [clusterTime - Date.now(), bootedAt()];
    const [at, lead] = [performance.now(), this.#lead];
    const sinceMs = at - lead.at;
    if (clusterTime > lead.time + sinceMs - stepMs || sinceMs > leadLastsMs) this.#lead = { time: clusterTime, at };
  }

  /**
   * The time that a call says it was sent at. That shows an entry that it has been frozen, so such an entry must not set it back,
   * and one node's word won't do. For a client with no second node to hear, the device's own date stands in.
   */
  sentAt(hasStandby: () => boolean): number {
    const latest = Math.max(this.now(), Math.floor(this.#lead.time + performance.now() - this.#lead.at));
    const vouched = this.witnessed || (!hasStandby() && Math.abs(Date.now() - latest) <= stepMs);
    return vouched ? Math.max(latest, noTime) : noTime;
  }

  now(): number {
    return Date.now() + this.offsetMs;
  }
}
