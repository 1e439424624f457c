import * as api from "./api.js";
import { byId, h } from "./dom.js";
import { clock, colours, nameOf } from "./words.js";

/** Counts the questions, so that a slow answer can't replace a later one. */
let asked = 0;

/** @param {api.LoggedCall} call */
function callItem(call) {
  const what = `${call.outcome}, ${call.ms.toFixed(1)} ms at ${call.entry}`;
  const story = [call.caller, what, call.cause, ...(call.path ?? [])].filter(Boolean).join(" · ");
  const title = h("span", "", `${nameOf(call)} ${call.method}`);
  const item = h("li", "move", title, h("time", "", clock(new Date(call.time))), h("p", "dim", story));
  item.style.setProperty(
    "--reason",
    call.outcome === "crashed" || call.outcome === "failed" ? colours.bad : colours.warn,
  );
  return item;
}

/** Lists the late and failed calls that a query picks. @param {Record<string, string>} query */
export async function showCalls(query) {
  const question = ++asked;
  const items = await api.calls(query).then(
    ({ calls, silent }) => [
      ...(silent
        ? [h("li", "warn", `No answer from ${silent.join(", ")}: calls that entered there are missing.`)]
        : []),
      ...(calls.length > 0 ? calls.map(callItem) : [h("li", "dim", "None lately.")]),
    ],
    (/** @type {Error} */ error) => [h("li", "bad", error.message)],
  );
  if (question === asked) byId("logged-calls").replaceChildren(...items);
}
