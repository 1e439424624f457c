package sandbox

import (
	"strings"
	"testing"
)

func TestACrashTellsItsCallerNothingOfTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/lastwords"))
	for method, want := range map[string]string{
		"panic": "panic: the lid is stuck",
		"fatal": "fatal error: sync: unlock of unlocked mutex",
		"exit":  "the function trapped: it exited with status 2",
	} {
		if got := r.call(r.invocation(hash, "lastwords."+method, ``)).Err; got == nil || !strings.HasPrefix(got.Detail, want) {
			t.Errorf("%s gave %v; want %s", method, got, want)
		}
	}
}
