/** Starts a program, and reports its steps so far after each, with the turn in which it was taken. */
export function start(program, report) {
  const steps = [];
  let turn = 0;
  (async () => {
    while (turn < 300) await turn++;
  })();
  report(steps);
  new Function("note", `"use strict"; ${program}`)((what) => {
    steps.push(`${turn}:${what instanceof Error ? what.name : (JSON.stringify(what) ?? what)}`);
    report(steps);
  });
}
