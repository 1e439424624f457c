package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/sandbox/quickjs"
	"tagalong/internal/tools/project"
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
	if err := (sample{packageFile, `exports.v = Object.values(globalThis).every((g) => typeof g !== "function" || String(g) + g.name.length + JSON.stringify(g))`, `true`}).check(newRig(t, Config{})); err != nil {
		t.Error(err)
	}
}

func TestGoroutinesGetTheirOwnKeysWithAnOlderSDK(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t, Config{}), t.TempDir()
	file := filepath.Join(dir, "sdk/guest/internal/abi/platform_wasip1.go")
	err := project.Init(dir)
	main, _ := os.ReadFile("testdata/goroutines/main.go")
	sdk, _ := os.ReadFile(file)
	older := strings.NewReplacer(") take(", ") newer(", `import "unsafe"`, `import ("runtime"; "unsafe")`).Replace(string(sdk)) + `
func (p *Platform) take(ask func() int32) []byte {
	b := p.Room(int(ask()))
	runtime.Gosched() // as the collector may
	hostTake(unsafe.Pointer(unsafe.SliceData(b)))
	return b
}`
	dir = filepath.Join(dir, "subfolder")
	if err := errors.Join(err, os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "main.go"), main, 0o600), os.WriteFile(file, []byte(older), 0o600)); err != nil {
		t.Fatal(err)
	}
	both := r.loadBoth(dir)
	for built, module := range map[string]string{"by hand": both.stock, "by deploy": both.deployed} {
		if got := r.call(r.invocation(module, "goroutines.get", ``)); got.Err != nil {
			t.Errorf("built %s: %v", built, got.Err)
		}
	}
}
