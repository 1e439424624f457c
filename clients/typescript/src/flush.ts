import { Call, flushMethod } from "./call.js";
import { isPassing, TagalongError } from "./error.js";
import type { Context } from "./operation.js";
import type { Past } from "./past.js";

const pauseMs = 50;
/** How often a flush looks whether the writes before it have ended. */
const writePollMs = 5;

const nameOf = ({ name }: Past) => `${name.function}/${name.group}`;

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

const stillUnsaved = (past: Past, { code, detail }: TagalongError) =>
  new TagalongError(code, `local writes to ${nameOf(past)} are not known to be saved: ${detail}`, "unknown");

/** Waits for the calls under way that a site may answer as local. Gives an error if the signal comes first. */
export async function awaitWrites(context: Context, signal?: AbortSignal): Promise<TagalongError | undefined> {
  for (const call of [...context.operations]) {
    while (call instanceof Call && call.mayBeSavedLocally) {
      if (signal?.aborted) return stillUnsaved(call.past, new TagalongError("cancelled", "its signal was aborted"));
      await pause(writePollMs);
    }
  }
  return;
}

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
    if (!isPassing(error) && error.code !== "session_lost") return stillUnsaved(past, error);
    await pause(Math.max(error.retryAfterMs, pauseMs));
  }
  return;
}

/** Begins a flush. What it gives ends that, with an error for the losses that had not been reported when it began. */
export function watchLosses(pasts: ReadonlyMap<string, Past>): () => TagalongError | undefined {
  const reported = new Map([...pasts.values()].map((past) => [past, past.flushedLosses]));
  return () => {
    const lost = [...pasts.values()].filter((past) => past.localLosses > (reported.get(past) ?? 0));
    for (const past of lost) past.flushedLosses = past.localLosses;
    const detail = `local writes were lost or given up in ${lost.map(nameOf).join(", ")}`;
    return lost.length > 0 ? new TagalongError("session_lost", detail, "unknown") : undefined;
  };
}
