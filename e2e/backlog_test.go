package e2e

import (
	"path/filepath"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestStatusNamesAMessageThatHasWaitedLong(t *testing.T) {
	c := up(t)
	c.Must("deploy", filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
		define("raid", { consistency: "strict", methods: {
			note: write("any", (call) => call.add("n", 1)),
			report: write("any", (call) => call.send("raid", "log", "note", {})),
		} });`)), "--name", "raid")
	c.MustCall("e1", "raid/1", "note", "")
	c.Do("r1", "PUT", "/v1/groups/raid/1/hold", `{"for_ms":600000}`)
	c.MustCall("e1", "raid/1", "report", "")
	awaitOutput(t, c, "status", `messages are waiting, and one from "raid/1" to "raid/log"`)
}
