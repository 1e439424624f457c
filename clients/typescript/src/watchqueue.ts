const retryEveryMs = 200;

interface Waiter {
  step(): void;
}

/**
 * Holds the watches that were refused as overloaded. Each try costs the player a call, and a watch never gives up,
 * so they go at one pace. Each that is then served lets two more go.
 */
export class WatchQueue {
  readonly #waiting = new Set<Waiter>();
  #timer: ReturnType<typeof setInterval> | undefined;

  join(watch: Waiter): void {
    this.#waiting.add(watch);
    this.#timer ??= setInterval(() => this.release(1), retryEveryMs);
  }

  holds(watch: Waiter): boolean {
    return this.#waiting.has(watch);
  }

  leave(watch: Waiter): void {
    this.#waiting.delete(watch);
    if (this.#waiting.size > 0) return;
    clearInterval(this.#timer);
    this.#timer = undefined;
  }

  release(count: number): void {
    for (const watch of [...this.#waiting].slice(0, count)) {
      this.leave(watch);
      watch.step();
    }
  }
}
