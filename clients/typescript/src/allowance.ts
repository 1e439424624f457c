/** The entry speaks while a long message passes either way, so only a piece of it can keep the connection silent. */
export const longestPieceMs = 4000;

/**
 * Bounds the silence that an upload excuses. A proxy that holds messages until they are whole hides an upload's
 * progress, so the bound is lifted once it has cut an upload short. It returns when a long upload is answered, or
 * shows steady progress.
 */
export class Allowance {
  #liftedAt = Infinity;

  /** Nothing is lifted for a connection that hasn't been heard since: it may have died with the one that was dropped. */
  excusesMs(uploadMs: number, heardAt: number): number {
    return heardAt > this.#liftedAt ? uploadMs : Math.min(uploadMs, longestPieceMs);
  }

  noteDropped(uploadMs: number, soundedAt: number): void {
    if (uploadMs > longestPieceMs) this.#liftedAt = soundedAt;
  }

  reset(): void {
    this.#liftedAt = Infinity;
  }
}
