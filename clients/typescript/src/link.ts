import { type Changed, Connection, type Shared } from "./connection.js";
import { backoff, TagalongError } from "./error.js";

/** A node to attach to. */
export interface Entry {
  readonly url: string;
  /** Lets a standby report on the entry before it has ever answered. */
  readonly name?: string;
}

const steadyAfterMs = 10_000;
/** No call waits for a lookout's connection, and a full node closes those first. So it is dialled at leisure, and more so each time. */
const firstLookoutDialMs = 4000;
const latestLookoutDialMs = 300_000;

/** A client's line to one entry, across reconnections. */
export class Link {
  readonly url: string;
  name: string;
  /** Why the last connection ended, until the next is open. */
  failure: TagalongError | undefined;
  /** Until then it is avoided, because it stayed silent on a call or could not serve it. */
  suspectUntil = 0;
  /** It is suspect only for its silence as the last entry, which any answer ends. */
  onlySilent = false;
  /** When it last served a group that is not causal. */
  servedAt = -1;
  /** Calls that wait for an answer here. They keep the link open after the player has left its cell. */
  attempts = 0;
  attached = false;
  /** When the client found it to be out, if it is. */
  outSince: number | undefined;
  /** It is not attached, but is connected to hear of the entry and the standby, which share a domain. */
  lookout = false;
  /** Another entry called it silent when the client last steered. */
  accused = false;
  /** The entry diverts the clients with the lowest lots first. */
  readonly lot = Math.floor(100 * Math.random());

  #connection: Connection | undefined;
  #dialling = false;
  #redial: ReturnType<typeof setTimeout> | undefined;
  #failures = 0;
  #lookoutDials = 0;

  constructor(
    entry: Entry,
    private readonly shared: Shared,
    private readonly changed: Changed,
  ) {
    this.url = entry.url;
    this.name = entry.name ?? "";
  }

  /** Set only while the entry takes calls. */
  get connection(): Connection | undefined {
    return this.#connection?.node ? this.#connection : undefined;
  }

  get label(): string {
    return this.name || this.url;
  }

  attach(): void {
    if (this.attached) return;
    [this.attached, this.lookout, this.outSince] = [true, false, undefined];
    clearTimeout(this.#redial);
    if (!this.#connection) void this.#dial();
  }

  holdAsLookout(): void {
    if (this.lookout) return;
    [this.attached, this.lookout, this.failure] = [false, true, undefined];
    if (!this.#connection) this.#dialAtLeisure();
  }

  detach(): void {
    const connection = this.#connection;
    [this.attached, this.lookout, this.#connection, this.failure] = [false, false, undefined, undefined];
    clearTimeout(this.#redial);
    connection?.end(new TagalongError("unavailable", `the client has left ${this.label}`));
  }

  authenticate(token: string): void {
    this.#connection?.authenticate(token);
  }

  async #dial(): Promise<void> {
    if (this.#dialling || this.#connection) return;
    this.#dialling = true;
    const began = performance.now();
    try {
      const token = await this.shared.tokens.get();
      if (!this.attached && !this.lookout) return;
      const connection = new Connection(this.url, token, this.shared, (by) => {
        if (connection !== this.#connection) return;
        if (by) this.changed(by);
        else this.#notice(connection, began);
      });
      this.#connection = connection;
    } catch (error) {
      // A browser throws if, say, an https page asks for a plain socket.
      const cause = error instanceof TagalongError ? error : new TagalongError("unavailable", `${this.url}: ${error}`);
      if (this.attached || this.lookout) this.#fail(cause);
    } finally {
      this.#dialling = false;
    }
  }

  #notice(connection: Connection, began: number): void {
    if (connection.ended) {
      if (connection.dead || (connection.node && performance.now() - began > steadyAfterMs)) this.#failures = 0;
      if (performance.now() - began > latestLookoutDialMs) this.#lookoutDials = 0;
      this.#fail(connection.ended);
    } else {
      [this.name, this.failure] = [connection.node || this.name, undefined];
      this.changed();
    }
  }

  #dialAtLeisure(): void {
    clearTimeout(this.#redial);
    this.#redial = setTimeout(
      () => void this.#dial(),
      backoff(this.#lookoutDials++, firstLookoutDialMs, latestLookoutDialMs),
    );
  }

  #fail(cause: TagalongError): void {
    [this.#connection, this.failure] = [undefined, this.lookout ? undefined : cause];
    if (this.lookout) this.#dialAtLeisure();
    else this.#redial = setTimeout(() => void this.#dial(), backoff(this.#failures++, 100, 2000));
    this.changed();
  }
}
