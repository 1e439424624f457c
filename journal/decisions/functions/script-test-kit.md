# Scripts are tested in the real sandbox, under guesttest's rules

## The problem
A tester who wrote a game from the docs could test no TypeScript: under Vitest the SDK threw on import, since it called its host at once.
Go had `guesttest`, with messages, timers, requests, expiry and migrations.

## Options
| | what it would cost |
| --- | --- |
| Run handlers in Node, on a host written in TypeScript | The rules of a world twice over, and Node is not QuickJS: no fuel, no reset of memory, other built-ins. Not built |
| A local cluster for each test | 3.5 s to start, and no hold on time. Not built |
| The engine's npm build within Node | It lacks our runtime, our mends and the metering. Not built |
| **A child `tagalong kit` that runs `guesttest.World` over the sandbox** | The test needs the command, and every step is `await`ed |

`World` took one change: a deployment is a function that serves a host, and no longer a `guest.Function`. The kit's runs a call in the sandbox on the group's keys, and replays its effects on that host.
So a rule that `guesttest` gains holds in both languages. A new kind of effect needs one case in `kit/run.go`, which panics without it.

One child serves a test file. It builds a folder once, and again if a file's size or date changes. Each world has a goroutine, so a test that hangs holds up no other.
An endpoint's handler runs while its world waits, so a handler that used that world would hang. An `AsyncLocalStorage` turns that into an error.

A migration's test would need the old code, which a project no longer has. So `seed` takes the name of the first step that the group still owes.

## Figures
Three cores of a Xeon with a load of 50 on its 32. Two runs.

| | ms |
| --- | --- |
| A file's first world, of the scaffold, with an empty cache | 1,139 |
| The same, with the cache in `node_modules/.cache` | 345 |
| Each later world | 0.4 to 0.5 |
| A write, on a group of 1 key; of 1,000; of 100,000 | 0.3 to 0.4; 0.7 to 0.8; 40 to 52 |
| An hour of a timer that rings each second | 162 to 192 |
| The scaffold's `npm test` | 900 |

A call grows with its group because `guesttest` copies the keys for each. That was left, as tests are small.

## What it cost elsewhere
The command is 1.5 MB larger. A scaffold's first deploy installs its packages, and with Vitest among them that takes 10 s where it took 2.6.
The guess that `--omit=dev` would win this back was wrong: 7.8 s against 8.6, since npm resolves the whole tree either way.
