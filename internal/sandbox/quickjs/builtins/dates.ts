import { parseDate } from "./date-formats";
import { host, patch } from "./patch";

host.setDateParser(parseDate);

// The engine's setters leave a date as it was if they are given NaN.
const { setTime } = Date.prototype;
for (const name of Object.getOwnPropertyNames(Date.prototype).filter((name) => name.startsWith("set") && name !== "setTime")) {
  const set = Reflect.get(Date.prototype, name);
  patch(Date.prototype, {
    [name](...parts: unknown[]) {
      return setTime.call(this, set.apply(this, parts.length > 0 ? parts : [NaN]));
    },
  });
}

for (const method of ["toString", "toTimeString"] as const) {
  const withoutZone = Date.prototype[method];
  patch(Date.prototype, {
    [method](this: Date) {
      const text = withoutZone.call(this);
      return text === "Invalid Date" ? text : `${text} (Coordinated Universal Time)`;
    },
  });
}
