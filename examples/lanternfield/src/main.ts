import { colours, Game } from "./game.js";
import { distance } from "./ground.js";
import { Metro } from "./metro.js";
import { byId, drawPanels } from "./panels.js";
import { Steering } from "./steering.js";
import { Streets } from "./streets.js";

const streets = new Streets(byId("streets"));

function announce(text: string): void {
  byId("news").textContent = text;
  byId("news").animate({ opacity: [1, 1, 1, 0] }, { duration: 5000, fill: "forwards" });
}

function onSubmit(id: string, handle: (field: (name: string) => string) => void): void {
  byId(id).onsubmit = (event) => {
    event.preventDefault();
    const fields = new FormData(byId<HTMLFormElement>(id));
    handle((name) => String(fields.get(name)));
  };
}

/** A double click, a second press or a held key would stake again, or accept the offer that has moved up. */
function ignoreRepeats(panel: HTMLElement): void {
  const doubleMs = 600;
  let pressedAt = -Infinity;
  const ignore = (event: Event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  panel.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && ignore(event));
  const onClick = (event: MouseEvent) => {
    // A click by the keyboard has no count.
    if (event.detail === 0 ? event.timeStamp - pressedAt < doubleMs : event.detail > 1) ignore(event);
    if (event.detail === 0) pressedAt = event.timeStamp;
  };
  panel.addEventListener("click", onClick, { capture: true });
}

function takeOrders(game: Game, steering: Steering, metro: Metro): void {
  const ride = (riding: boolean) => {
    steering.riding = riding;
    byId("ride").ariaPressed = String(riding);
  };
  byId("ride").onclick = () => ride(!steering.riding);
  byId("nearest").onclick = () => {
    ride(false);
    steering.goal = game.lanterns.sort((a, b) => distance(a, game.me) - distance(b, game.me))[0];
  };
  byId("streets").onclick = (event) => {
    steering.goal = streets.pointAt(event, game.me);
  };
  byId("metro").onclick = (event) => {
    ride(true);
    steering.goal = metro.pointAt(event);
  };
  addEventListener("keydown", ({ code, repeat, ctrlKey, metaKey }) => {
    const shortcut = { KeyR: "ride", KeyL: "nearest" }[code];
    if (shortcut && !repeat && !ctrlKey && !metaKey) byId(shortcut).click();
  });
  for (const select of byId("offer").querySelectorAll("label select")) {
    select.append(...Object.keys(colours).map((colour) => new Option(colour)));
  }
  onSubmit("offer", (field) => game.offer(field("to"), field("give"), field("want")));
  onSubmit("say", (field) => {
    game.say(field("text"));
    byId<HTMLFormElement>("say").reset();
    byId("say").querySelector("input")?.blur();
  });
  byId("say").onkeydown = (event) => event.stopPropagation(); // typing doesn't steer
  ignoreRepeats(byId("left"));
  addEventListener("pagehide", () => game.leave());
}

function play(game: Game): void {
  const [steering, metro] = [new Steering(), new Metro(byId("metro"), game)];
  takeOrders(game, steering, metro);
  byId("join").hidden = true;
  document.querySelector("main")?.removeAttribute("hidden");
  game.onNews = announce;
  game.start();
  let before = performance.now();
  requestAnimationFrame(function frame(now) {
    steering.advance(game.me, Math.min(Math.max(now - before, 0), 250) / 1000);
    before = now;
    game.lookAround();
    if (!steering.riding) game.pickUp();
    streets.draw({ me: game.me, riding: steering.riding, lanterns: game.lanterns, neighbours: game.neighbours }, now);
    metro.draw();
    drawPanels(game);
    requestAnimationFrame(frame);
  });
}

// For each window, since two may hold two players.
for (const input of byId("join").querySelectorAll<HTMLInputElement>("[name]")) {
  input.value = sessionStorage.getItem(input.name) ?? input.value;
}
onSubmit("join", (field) => {
  for (const name of ["player", "team"]) sessionStorage.setItem(name, field(name));
  byId("join").inert = true;
  Game.join(field("player").trim(), field("team")).then(play, (error) => {
    byId("join").inert = false;
    announce(`Can't join: ${error.message}`);
  });
});
streets.draw({ me: { x: 1000, y: 1000 }, riding: false, lanterns: [], neighbours: [] }, 0);
