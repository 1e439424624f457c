package sandbox

import (
	"fmt"
	"testing"

	"tagalong/internal/knownbug"
)

func TestAFunctionHasItsNameAboveItsDeclaration(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/modules")
	r.want(r.invocation(hash, "modules.names", ``), `["log","write","würfeln"]`)
	r.want(r.invocation(hash, "modules.teach", ``), `["\n  function move() {}","move"]`)
}

func TestAScriptNeverSeesTheBundlersNames(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/modules")
	for method, want := range map[string]string{"inner": `"names"`, "evaluated": `true`} {
		knownbug.Shows(t, "script-function-name-above-declaration", func() error {
			if outcome := r.call(r.invocation(hash, "modules."+method, ``)); outcome.Err == nil && string(outcome.Result) != want {
				return fmt.Errorf("%s gave %s", method, outcome.Result)
			}
			return nil
		})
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
