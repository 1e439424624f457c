import { Call, flushMethod } from "./call.js";
import { isPassing, TagalongError } from "./error.js";
import type { Context } from "./operation.js";
import type { Past } from "./past.js";

const pauseMs = 50;

const nameOf = ({ name }: Past) => `${name.function}/${name.group}`;

/** Waits until each group has said what became of its session's local writes. Gives an error if any has not. */
export async function flushAll(
  context: Context,
  pasts: Iterable<Past>,
  signal?: AbortSignal,
): Promise<TagalongError | undefined> {
  const failures = await Promise.all([...pasts].map((past) => flush(context, past, signal)));
  return failures.find(Boolean);
}

/** Any other call may hear the outcome first. */
async function flush(context: Context, past: Past, signal?: AbortSignal): Promise<TagalongError | undefined> {
  while (past.unsaved) {
    const error = await new Promise<TagalongError | undefined>((end) => {
      const options = signal ? { signal } : {};
      new Call(context, past, flushMethod, new Uint8Array(), options, () => end(undefined), end).start();
    });
    // The writes have gone with their group.
    if (error?.code === "not_found") past.leaveSite();
    if (!error || !past.unsaved) break;
    if (!isPassing(error) && error.code !== "session_lost") {
      const detail = `local writes to ${nameOf(past)} are not known to be saved: ${error.detail}`;
      return new TagalongError(error.code, detail, "unknown");
    }
    await new Promise((resolve) => setTimeout(resolve, Math.max(error.retryAfterMs, pauseMs)));
  }
  return;
}

/** Gives one error for the groups whose local writes were lost or given up since it was last asked. */
export function takeLosses(pasts: Iterable<Past>): TagalongError | undefined {
  const lost = [...pasts].filter((past) => past.unflushed);
  for (const past of lost) past.unflushed = false;
  const detail = `local writes were lost or given up in ${lost.map(nameOf).join(", ")}`;
  return lost.length > 0 ? new TagalongError("session_lost", detail, "unknown") : undefined;
}
