import type { Shared } from "./connection.js";
import type { TagalongError } from "./error.js";
import { type Entry, Link } from "./link.js";
import type { Result } from "./records.js";

/** How fit an entry is for calls, best first. One that is cut off still serves causal groups. */
export const Condition = { fit: 0, diverting: 3, connecting: 6, cutOff: 8, silent: 12, unreached: 16 } as const;

/** What a choice of entry should take into account beside their conditions. */
export interface Leanings {
  /** Alone holds what this client has seen of the group. */
  readonly tiedTo?: Link | undefined;
  /** The tie holds even while that entry is called silent. */
  readonly insists?: boolean;
  readonly failedAt?: Link | undefined;
  /** Could not serve the group. */
  readonly avoided?: readonly Link[];
  readonly except?: { has(link: Link): boolean } | undefined;
}

const suspectForMs = 5000;
/** An entry that has been out this long, or up to twice as long, is replaced. */
const longOutageMs = 40_000;
/** The third entry is in another domain than the first two, and so can say when that has failed. */
const lookoutPlace = 2;
const soonestHedgeMs = 50;
const latestHedgeMs = 1000;

/** Decides which entries a client holds connections to, and which of them gets each call. */
export class Routes {
  /** Where calls go. */
  home: Link | undefined;
  /** The entry, its standby and the later ones, best first. */
  #listed: Link[] = [];
  /** The first few of those. */
  #wanted: Link[] = [];
  /** No longer listed, and kept until a successor is ready, their calls are answered, and no group is tied to them. */
  #leaving: Link[] = [];
  #roundTripMs = 50;
  /** A notice has come since it last steered. */
  unheeded = false;
  #closed = false;
  readonly #arriving = new Set<() => void>();

  constructor(
    private readonly shared: Shared,
    private readonly changed: () => void,
    private readonly idle: () => boolean,
    /** Gives the entries that alone hold what the client has lately seen of some group. */
    private readonly sites: () => (Link | undefined)[],
    /** Hears of the entry of each new cell. */
    private readonly moved: (entry: Link) => void,
  ) {}

  get links(): Link[] {
    return [...this.#listed, ...this.#leaving];
  }

  /** Whether calls go to the entry of the player's own cell, not to a stand-in. */
  get settled(): boolean {
    return this.home?.connection !== undefined && this.home === this.#listed[0];
  }

  /** Waits, for a second at most, while the best entry connects. Until then calls go to another, and groups are born there. */
  async arrived(): Promise<void> {
    if (!this.#connecting) return;
    await new Promise<void>((resolve) => {
      const end = () => {
        clearTimeout(timer);
        this.#arriving.delete(end);
        resolve();
      };
      const timer = setTimeout(end, latestHedgeMs);
      this.#arriving.add(end);
    });
  }

  get #connecting(): boolean {
    const best = this.#listed[0];
    return best !== undefined && this.condition(best) === Condition.connecting;
  }

  /** Why no entry can be reached, if each has been tried. */
  get failure(): TagalongError | undefined {
    return this.#listed.every((link) => link.failure) ? this.#listed[0]?.failure : undefined;
  }

  /** An entry that has said nothing for this long is unusually silent. */
  get patienceMs(): number {
    return Math.min(Math.max(3 * this.#roundTripMs, soonestHedgeMs), latestHedgeMs);
  }

  /** Whether an entry besides this one is connected, or may soon be. */
  hasStandby(link: Link): boolean {
    return this.#listed.some((other) => other !== link && this.condition(other) !== Condition.unreached);
  }

  /** Learns from a result. A cut-off entry still serves causal groups, so those don't clear it. */
  trust(link: Link, { consistency }: Result): void {
    if (link.onlySilent) link.suspectUntil = 0;
    if (consistency === "causal") return;
    [link.suspectUntil, link.servedAt] = [0, performance.now()];
    if (this.home && link !== this.home && this.condition(link) < this.condition(this.home)) this.unheeded = true;
  }

  noteRoundTrip(ms: number): void {
    this.#roundTripMs += (Math.min(ms, 2 * this.patienceMs) - this.#roundTripMs) / 4;
  }

  set(entries: readonly Entry[]): void {
    if (this.#closed) return;
    const [known, before] = [this.links, this.#listed[0]];
    const byUrl = new Map(entries.map((entry) => [entry.url, entry]));
    this.#listed = [...byUrl.values()].map(
      (entry) => known.find((link) => link.url === entry.url) ?? new Link(entry, this.shared, (by) => this.#hear(by)),
    );
    this.#leaving = known.filter((link) => link.attached && !byUrl.has(link.url));
    for (const link of known) if (!link.attached && !byUrl.has(link.url)) link.detach();
    if (before && this.#listed[0] && this.#listed[0] !== before) this.moved(this.#listed[0]);
    this.steer();
  }

  close(): void {
    this.#closed = true;
    for (const link of this.links) link.detach();
    [this.#listed, this.#leaving, this.home] = [[], [], undefined];
  }

  suspect(...links: Link[]): void {
    const now = performance.now();
    const fresh = links.some((link) => link.suspectUntil <= now);
    for (const link of links) [link.suspectUntil, link.onlySilent] = [now + suspectForMs, false];
    if (fresh) this.steer();
  }

  /** Brings in another entry if a silent entry is the last that is not known to be out, since none could say that it is. */
  suspectIfLast(link: Link): void {
    if (this.links.some((other) => other !== link && this.condition(other) <= Condition.connecting)) return;
    const only = link.onlySilent || performance.now() >= link.suspectUntil;
    this.suspect(link);
    link.onlySilent = only;
  }

  /** Whether an entry that answers has explained this one's silence. */
  knownToBeOut(link: Link): boolean {
    return this.links.some((witness) => !witness.connection?.late && this.#accuses(witness, link));
  }

  /** A lookout's word counts only against both the entry and the standby. */
  #accuses(witness: Link, other: Link): boolean {
    if (!accuses(witness, other)) return false;
    return (
      witness.attached || this.#listed.slice(0, lookoutPlace).every(({ name }) => witness.connection?.silent.has(name))
    );
  }

  condition(link: Link): number {
    const { connection } = link;
    if (link.failure || !link.attached) return Condition.unreached;
    if (connection?.silent.has(link.name)) return Condition.cutOff;
    if (this.links.some((witness) => this.#accuses(witness, link))) return Condition.silent;
    if (!connection) return Condition.connecting;
    const { own, guests } = connection.diverted;
    return link.lot < (link === this.#listed[0] ? own : guests) ? Condition.diverting : Condition.fit;
  }

  /** Chooses the entry for an attempt. It may have no connection yet. */
  pick({ tiedTo, insists, failedAt, avoided, except }: Leanings): Link | undefined {
    const now = performance.now();
    const usable = this.links.filter(
      (link) =>
        !except?.has(link) && (link === this.home || this.#wanted.includes(link) || (link === tiedTo && link.attached)),
    );
    return least(usable, (link) => {
      const condition = this.condition(link);
      const lastResort = condition === Condition.unreached || avoided?.includes(link);
      const untied = condition + (link === this.home ? 0 : 1) + (lastResort ? 32 : 0);
      const base = link === tiedTo && (condition <= Condition.cutOff || (insists && !lastResort)) ? -1 : untied;
      return base + (link === failedAt ? 2 : 0) + (now < link.suspectUntil ? 4 : 0);
    });
  }

  #hear(by?: "notice"): void {
    this.unheeded = true;
    if (!by || !this.idle()) this.steer();
  }

  /** Acts on the notices that came while the client was idle. A whole cell would otherwise connect to a third entry at once. */
  heed(): void {
    if (this.unheeded) this.steer();
  }

  /** Follows any change: settles which entries to hold and which is home, and tells those who wait on one. */
  steer(): void {
    this.unheeded = false;
    const wanted = this.#attachEnough();
    this.#wanted = wanted;
    const candidates = this.home?.attached ? [...wanted, this.home] : wanted;
    this.home = least(candidates, (link) => this.condition(link));
    for (const link of this.links) {
      link.accused = this.condition(link) === Condition.silent;
      const needed = link === this.home || link.attempts > 0 || wanted.includes(link) || this.sites().includes(link);
      if (!needed || !link.attached) {
        if (link === this.#listed[lookoutPlace]) link.holdAsLookout();
        else link.detach();
      }
      link.connection?.declare(link.lookout);
      for (const other of wanted) link.connection?.observe(other.name);
    }
    this.#leaving = this.#leaving.filter((link) => link.attached);
    if (!this.#connecting) for (const end of this.#arriving) end();
    this.changed();
  }

  /**
   * Holds the entry and the standby, and each later entry while none before it will do. One that is out is not replaced until
   * that has lasted, or a whole cell would open connections as its calls move. But a new client needs a second node for the time.
   */
  #attachEnough(): Link[] {
    const [wanted, now] = [[] as Link[], performance.now()];
    let [held, usable, willDo] = [0, 0, false];
    for (const link of this.#listed) {
      link.attach();
      wanted.push(link);
      const condition = this.condition(link);
      link.outSince = condition > Condition.connecting ? (link.outSince ?? now) : undefined;
      if (link.outSince === undefined) {
        [held, usable] = [held + 1, usable + 1];
        willDo ||= condition !== Condition.diverting && now >= link.suspectUntil;
      } else if (now - link.outSince < longOutageMs * (1 + link.lot / 100) && this.shared.clock.witnessed) held++;
      if (usable === 3 || (held >= 2 && willDo)) break;
    }
    return wanted;
  }
}

/**
 * Whether an entry's word that another is silent counts. To one that is itself cut off, everyone is silent.
 * One that has gone out since can't take its word back, so that ends when the other says that it has returned.
 * Of two that accuse each other, as across a partition, the one that has since served a call last is believed,
 * even if the other has returned: it may only have heard a neighbour that is cut off with it.
 */
function accuses(witness: Link, other: Link): boolean {
  const since = witness.connection?.silent.get(other.name);
  if (since === undefined || witness.connection?.silent.has(witness.name)) return false;
  const [mutual, backAt] = [other.connection?.silent.has(witness.name) ?? false, other.connection?.backAt ?? -1];
  if (mutual && other.servedAt > Math.max(since, witness.servedAt)) return false;
  return since > backAt || (mutual && witness.servedAt > backAt);
}

function least<T>(items: readonly T[], cost: (item: T) => number): T | undefined {
  const costs = items.map(cost);
  return items[costs.indexOf(Math.min(...costs))];
}
