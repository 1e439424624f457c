import type { Consistency } from "./records.js";

/** The codes of the HTTP API, `unavailable` (no answer came from an entry) and `cancelled` (by a signal or by `close`). */
export type ErrorCode =
  | "bad_request"
  | "unauthenticated"
  | "forbidden"
  | "not_found"
  | "conflict"
  | "stale_id"
  | "out_of_turn"
  | "request_expired"
  | "session_lost"
  | "too_large"
  | "function_error"
  | "overloaded"
  | "no_quorum"
  | "stale"
  | "session_behind"
  | "timeout"
  | "unavailable"
  | "cancelled";

/** A refusal or a failure, with its cause. */
export class TagalongError extends Error {
  override readonly name = "TagalongError";

  constructor(
    readonly code: ErrorCode,
    readonly detail: string,
    /** `"no"` only if no attempt under the call's ID has changed state or ever will. */
    readonly applied: "no" | "unknown" = "no",
    /** The call's request ID, if it was ever sent. Pass it as `id` to repeat the call safely. */
    readonly id?: string,
    /** Unless zero, how long an overloaded node asks to be sent no call to this group. */
    readonly retryAfterMs = 0,
  ) {
    super(`${code}: ${detail}`);
  }
}

/** An error as an entry gave it. It may show the group's state, as a result does. */
export class Refusal extends TagalongError {
  constructor(
    code: ErrorCode,
    detail: string,
    applied: "no" | "unknown",
    readonly consistency: Consistency | undefined,
    /** After `session_lost`, the session without what is gone. */
    readonly session: string,
    retryAfterMs: number,
    /** Its path has `stopped`. */
    readonly stopped: boolean,
    /** After `stale_id`, the date of the stamp that is higher. */
    readonly stampMs: number,
  ) {
    super(code, detail, applied, undefined, retryAfterMs);
  }
}

/** Whether an answer says that its session names a write which is gone. */
export function isSessionLost(answer: unknown): answer is Refusal & { code: "session_lost" } {
  return answer instanceof Refusal && answer.code === "session_lost";
}

const passing: ReadonlySet<ErrorCode> = new Set([
  "overloaded",
  "no_quorum",
  "stale",
  "session_behind",
  "timeout",
  "unavailable",
]);

/** Whether the same request may fare better later or elsewhere. */
export function isPassing(error: TagalongError): boolean {
  return passing.has(error.code);
}

/** The pause before another try: random, so that clients that failed together don't return together. */
export function backoff(failures: number, firstMs: number, longestMs: number): number {
  const ceiling = Math.min(firstMs * 2 ** failures, longestMs);
  return (ceiling * (1 + Math.random())) / 2;
}
