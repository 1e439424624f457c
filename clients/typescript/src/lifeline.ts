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
    const connections = context.routes.links.flatMap((link) => link.connection ?? []);
    const late = connections.filter((connection) => connection.late);
    for (const connection of connections) {
      const silentMs = now - Math.max(connection.heardAt, this.#since);
      const quiet = connection.owesAnswers && silentMs >= Math.max(soundAfterMs, connection.restMs);
      if (quiet || late.length > 0) connection.sound();
    }
    for (const connection of late) connection.probe();
    if (context.operations.size > 0 || connections.some((connection) => connection.owesAnswers))
      this.#soundLater(context);
    else this.stop();
  }
}
