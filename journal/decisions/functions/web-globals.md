# The web's globals come from packages, for the scripts that name them

## The problem
Scripts lacked `URL`, `TextEncoder`, `TextDecoder` and `structuredClone`. Packages expect them, and some fail quietly: `z.url()` refused every URL.

## Which packages
Each ran the cases of `internal/tools/project/test/globals` in the sandbox, against Node 20.

| | agrees with Node | fuel |
| --- | --- | --- |
| `whatwg-url` 15 | yes | 7.1 million for one URL |
| **`core-js`'s `URL`** | yes. In a further trial it took the host `xn--a.com`, which Node 20 refuses | 2.2 million |
| `@ungap/structured-clone` | no: a `DataView` lost its offset, and so read the wrong byte. Holes and shared buffers were lost, and a `Promise` became `{}` | 564,000 for a small object |
| **`core-js`'s `structuredClone`** | yes | 328,000 |
| **`@exodus/bytes`**, for the encoders | yes | below |

The first guess was the two dedicated packages, as core-js is known for patching everything. Its single modules replace only `Function.prototype.toString`.
The browser build of `@exodus/bytes` rests on the globals that it is to supply, so the bundler takes its plain files. Both packages are installed under aliases, so that a script may depend on other versions.

`@exodus/bytes` takes each character through the interpreter. Plain UTF-8 now goes through the engine's own `encodeURIComponent` and base64 instead.

| µs a call, by `BenchmarkChecked` on a busy Xeon | 10 characters | 10,000 |
| --- | --- | --- |
| encode: the package; the engine | 41; 25 | 6,933; 1,078 |
| encode and decode: the package; the engine | 104; 31 | 12,353; 3,174 |
| a URL with a path of that length | 890 | 119,000 |

Cloning a list of 1 small object takes 84 µs, and of 1,000 takes 26 ms.

## Who pays
The build bundles once, looks for the names among the tokens, and bundles again with what it found. So code that tree shaking has dropped costs nothing. The packages load before the snapshot, so no call pays for that.

| script | millions of fuel to start | MB of memory then |
| --- | --- | --- |
| nothing | 50 | 1.8 |
| `TextEncoder` | 136 | 2.2 |
| `structuredClone` | 235 | 2.7 |
| `URL` | 423 | 3.5 |
| `import * as z`, which names none of them | 293 | 3.3 |
| `import { z }`, which names two | 1,551 | 10.7 |
| ArkType | 1,860 | 11.8 |

A start had a call's 2,000 million, so the globals could have pushed a script that used to deploy past it. ArkType beside zod was refused. A start now has 6,000 million.
An older node would refuse such a module when it loads it, so one that takes more than 2,000 million needs cluster version 8.
