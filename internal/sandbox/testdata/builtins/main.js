import { define, read } from "tagalong";
import { cases } from "./cases.mjs";

const methods = Object.fromEntries(Object.entries(cases).map(([name, run]) => [name, read("any", (_, seed) => run(seed))]));
define("builtins", { consistency: "strict", methods });
