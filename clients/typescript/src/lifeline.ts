import type { Context } from "./operation.js";

const soundEveryMs = 100;
/** A connection that owes answers is pinged when it has been quiet this long. */
const soundAfterMs = 400;

/**
 * Finds out that connections have died in silence, as all do when a phone's address changes. Silence alone could be
 * a stalled entry, which is better waited for; but not if the entry answers on a new connection.
 */
export class Lifeline {
  #timer: ReturnType<typeof setTimeout> | undefined;
  #since = 0;

  /** Keeps watch until no call or watch is under way. */
  expectAnswers(context: Context): void {
    if (this.#timer !== undefined) return;
    this.#since = performance.now();
    this.#soundLater(context);
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #soundLater(context: Context): void {
    this.#timer = setTimeout(() => this.#sound(context), soundEveryMs);
  }

  #sound(context: Context): void {
    const now = performance.now();
    const { routes } = context;
    const connections = routes.links.flatMap((link) => link.connection ?? []);
    // A cell's probes would all be waiting, or all leave, when an entry that is out resumes.
    for (const link of routes.links)
      if (link.connection?.late && routes.knownToBeOut(link)) link.connection.excusedAt = now;
    const late = routes.links.filter((link) => link.connection?.late && link.connection.excusedAt !== now);
    for (const connection of connections) {
      const silentMs = now - Math.max(connection.heardAt, this.#since);
      const quiet = connection.owesAnswers && silentMs >= Math.max(soundAfterMs, connection.restMs);
      if (quiet || (late.length > 0 && silentMs >= soundAfterMs)) connection.sound();
    }
    for (const link of late) {
      link.connection?.probe(connections);
      routes.suspectIfLast(link);
    }
    if (context.operations.size > 0 || connections.some((connection) => connection.owesAnswers))
      this.#soundLater(context);
    else this.stop();
  }
}
