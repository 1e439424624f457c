package sandbox

import (
	"strings"
	"testing"

	"tagalong/internal/sandbox/quickjs"
)

func TestAScriptRunsOnNoOtherCopyOfTheSDK(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	// An earlier release's passed zero for a key that lasts for good, and called what the host no longer has.
	older := strings.NewReplacer("value, lifetime(lifetimeMs))", "value, 0)", "host.setReplacers(", "host.retired(").Replace(quickjs.SDK)
	importing := func(file string) string {
		return r.folder(map[string]string{file: older, "main.ts": `import { define, write } from "./` + file + `"
define("bag", { consistency: "strict", methods: { put: write("any", (call) => (call.put("k", 7), call.get("k"))) } })`})
	}
	r.want(r.invocation(r.loadScript(importing("sdk/tagalong.ts")), "bag.put", ``), `7`)

	module := r.buildScript(importing("vendor/bundled.ts"))
	r.uploads.Store(hashOf(module), module)
	if err := r.tryLoad(hashOf(module)); err == nil || !strings.Contains(err.Error(), "second copy of the SDK") {
		t.Errorf("a script with an SDK of its own gave %v", err)
	}
}

func TestAScriptMayLookThroughItsGlobals(t *testing.T) {
	t.Parallel()
	if err := (sample{packageFile, `exports.v = typeof { ...globalThis }`, `"object"`}).check(newRig(t, Config{})); err != nil {
		t.Error(err)
	}
}
