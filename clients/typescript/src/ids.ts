import { v7, validate, version } from "uuid";

/** How far ahead of its time a node takes an ID. */
const maxLeadMs = 10_000;
const jitterMs = 1000;
/** A UUIDv7's milliseconds are followed by a counter of 12 bits. */
const ticksPerMs = 4096n;
/** The library's sequence number is that counter, and then these. */
const randomBits = 20;

const tickAt = (ms: number) => BigInt(Math.floor(ms)) * ticksPerMs;

/** Whether a date is too far ahead for an ID, unless this clock is behind. */
export const outOfReach = (ms: number, now: number) => ms > now + maxLeadMs + jitterMs;

/** Gives nothing for any ID but a UUIDv7. */
export function timeOfId(id: string): number | undefined {
  return validate(id) && version(id) === 7 ? Number.parseInt(id.slice(0, 8) + id.slice(9, 13), 16) : undefined;
}

/** Makes a group's request IDs. They must rise, since the ID of a write may be its stamp. */
export class RisingIds {
  #last = 0n;
  /** After the highest that a node has named. While the cluster's time lags, that may be far ahead of it. */
  #stampMs = 0;

  next(now: number): string {
    const least = Math.max(now, this.#stampMs);
    // It is from a clock that has since been put right.
    if (outOfReach(Number(this.#last / ticksPerMs), least)) this.#last = 0n;
    this.#last++;
    this.#reach(tickAt(least));
    const seq = Math.floor((Number(this.#last % ticksPerMs) + Math.random()) * 2 ** randomBits);
    return v7({ msecs: Number(this.#last / ticksPerMs), seq });
  }

  /** Has later IDs above one that the program has given, unless no node would take that. */
  passId(id: string, now: number): void {
    const made = timeOfId(id) ?? Infinity;
    if (made - now <= maxLeadMs) this.#reach(tickAt(made) + BigInt(`0x${id.slice(15, 18)}`));
  }

  /** Has later IDs dated after a stamp. */
  passStamp(ms: number): void {
    this.#stampMs = Math.max(this.#stampMs, ms + 1);
  }

  /** Takes in that a node may have refused an ID as too far ahead. */
  dropStamp(): void {
    this.#stampMs = 0;
  }

  #reach(tick: bigint): void {
    if (tick > this.#last) this.#last = tick;
  }
}
