package sandbox

import (
	"encoding/json"
	"os/exec"
	"strconv"
	"testing"
)

func TestAFunctionHasItsNameAboveItsDeclaration(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/modules")
	r.want(r.invocation(hash, "modules.names", ``), `["log","write","würfeln"]`)
	r.want(r.invocation(hash, "modules.teach", ``), `["\n  function move() {}\n  __name(move, \"step\");\n","move"]`)
}

func TestAScriptNeverSeesTheBundlersNames(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t, Config{}), t.TempDir()
	r.want(r.invocation(r.loadScript("testdata/modules"), "modules.inner", ``), `"names"`)

	want, err := exec.CommandContext(t.Context(), "node", "testdata/names/write.mjs", dir, strconv.Itoa(*scriptSeeds)).Output()
	var answers []json.RawMessage
	if err != nil || json.Unmarshal(want, &answers) != nil || len(answers) == 0 {
		t.Fatal("node gave no answers: ", err)
	}
	hash := r.loadScript(dir)
	for i, answer := range answers {
		r.want(r.invocation(hash, "names.run", strconv.Itoa(i)), string(answer))
	}
}

func TestAModulesNamespaceInheritsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	r.want(r.invocation(r.loadScript("testdata/modules"), "modules.namespace", ``), `[{"sword":10},false,"[object Module]"]`)
}

func TestAScriptsScanAltersNoKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/modules")
	for _, key := range []string{"a", "é\x00", "\xed\xa0\xbd", "\ufffd", "😀"} {
		r.store(key, `1`)
	}
	r.want(r.invocation(hash, "modules.keys", ``), `["a","é\u0000","\ud83d","`+"\ufffd"+`","😀"]`)
	for _, key := range []string{"Ren\xc3", "\xf0\x9f\x98", "\xff", "\xc0\x80", "\xed\xa0\xbd\xed\xb8\x80"} {
		r.store(key, `1`)
		r.wantFailure(r.invocation(hash, "modules.keys", ``), "is not UTF-8")
		delete(r.state.values, key)
	}
}
