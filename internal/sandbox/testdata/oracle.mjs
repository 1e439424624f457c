// Runs a guest in V8. It reads {module, arguments} in base64, and prints for each argument the hash of its result, or its trap.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";

const job = JSON.parse(readFileSync(0, "utf8"));
const module = new WebAssembly.Module(Buffer.from(job.module, "base64"));

function run(argument) {
  let hash;
  const bytes = () => new Uint8Array(exports.memory.buffer);
  const { exports } = new WebAssembly.Instance(module, {
    tagalong_v1: {
      input: () => argument.length,
      take: (to) => bytes().set(argument, to),
      result: (from, length) => {
        hash = createHash("sha256")
          .update(bytes().subarray(from, from + length))
          .digest("hex");
      },
      skipped_ticks: () => 0n,
    },
  });
  try {
    exports.tagalong_call();
    return hash;
  } catch (error) {
    if (error instanceof WebAssembly.RuntimeError) return error.message;
    throw error;
  }
}

for (const argument of job.arguments) console.log(run(Buffer.from(argument, "base64")));
