import { define, write } from "tagalong";
import { start } from "./start.mjs";

define("turns", { consistency: "strict", methods: { run: write("any", (call, program) => start(program, (steps) => call.put("steps", steps))) } });
