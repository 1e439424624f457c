// It runs before cases.mjs, which it imports in a cycle.
import fallback, { Call, count, hoisted, old, rate, second } from "./cases.mjs";

export const early = [() => rate, () => count, () => Call, () => fallback, () => second, () => old, () => hoisted()].map((read) => {
  try {
    return `${read()}`;
  } catch (error) {
    return error.name;
  }
});
