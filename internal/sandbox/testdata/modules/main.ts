// What a module may see of names, before and after bundling.
import { define, read } from "tagalong";
import * as prices from "./prices";

// The SDK has functions of these names too, so the bundler changes them.
const names = [log.name, write.name, Object.freeze(würfeln).name];
function log() {}
async function* write() {}
function würfeln() {}

// A text may look like a declaration of the top level.
const lesson = `
  function move() {}
  __name(move, "step");
`;

function teach() {
  function move() {}
  return [lesson, move.name];
}

function inner() {
  const name = names.name;
  function names() {}
  return name;
}

define("modules", {
  consistency: "strict",
  methods: {
    names: read("any", () => names),
    namespace: read("any", () => [prices, "constructor" in prices, Object.prototype.toString.call(prices)]),
    teach: read("any", teach),
    inner: read("any", inner),
    keys: read("any", (call) => [...call.scan("")].map(([key]) => key)),
  },
});
