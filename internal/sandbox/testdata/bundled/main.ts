// What the bundler rewrites must still load, and mean the same.
import { define, read } from "tagalong";

const base = 100;
// biome-ignore lint/suspicious/noConstEnum: the bundler keeps this one
const enum Item {
  Sword = base,
}

const frozen = Object.freeze(roll) as typeof roll;
function roll() {
  return 4;
}

Object.defineProperty(handler, "name", { value: "attack" });
function handler() {}

// The SDK has a function of this name too, so the bundler changes it.
function write() {}

const twice = (x: number) => {
  const by = (y: number) => y * 2;
  return by(x);
};

define("bundled", {
  consistency: "strict",
  methods: { all: read("any", () => [Item.Sword, frozen(), roll.name, handler.name, write.name, new Function(`return ${twice}`)()(3)]) },
});
