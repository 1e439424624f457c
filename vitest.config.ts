import { resolve } from "node:path";
import { defineConfig } from "vitest/config";

// Tests wait on conditions, and allow for a busy machine.
const patienceMs = 90_000;

export default defineConfig({
  resolve: {
    alias: {
      "tagalong/test": resolve("internal/tools/project/sdk/test.ts"),
      tagalong: resolve("internal/sandbox/quickjs/tagalong.ts"),
    },
  },
  test: {
    include: ["{clients,examples,internal}/**/test/*.test.ts"],
    globalSetup: "internal/tools/webtest/build.ts",
    fileParallelism: false, // each file runs a cluster
    testTimeout: 2 * patienceMs,
    hookTimeout: 2 * patienceMs,
    expect: { poll: { timeout: patienceMs }, requireAssertions: true },
  },
});
