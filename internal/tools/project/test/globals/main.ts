import { define, read } from "tagalong";
import { cases } from "./cases.js";

export default define("globals", {
  consistency: "strict",
  methods: Object.fromEntries(Object.entries(cases).map(([name, run]) => [name, read("any", () => ({ got: run() }))])),
});
