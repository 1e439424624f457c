package sandbox

import (
	"testing"

	"tagalong/samples"
)

// A strict read that has observed the time costs a write, so no runtime may ask for it unbidden.
func TestARunTellsWhetherItHasAskedForTheTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(samples.Module())
	if got := r.want(r.invocation(hash, "score.get", ``), `{"total":0}`).Observed; got != 0 {
		t.Errorf("a plain read has observed %d", got)
	}
	if got := r.call(r.invocation(hash, "presence.update", `{"player":"ann","lat":1,"lon":2}`)).Observed; got != testTime.UnixMilli() {
		t.Errorf("a put with a lifetime has observed %d", got)
	}
}

// A far site answers a blind write early, so each way to make two runs differ must count, and a lifetime must not.
func TestARunIsBlindUnlessItReadsOrAsksForTimeOrRandomness(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	sample, script := r.load(samples.Module()), r.loadScript("testdata/script")
	for _, c := range []struct {
		module, method, argument string
		blind                    bool
	}{
		{sample, "presence.update", `{"player":"ann","lat":1,"lon":2}`, true},
		{sample, "presence.nearby", `{}`, false},
		{sample, "presence.leave", `{"player":"ann"}`, true},
		{sample, "kv.add", `{"key":"n","n":1}`, false},
		{sample, "kv.cas", `{"key":"k","old":null,"new":"v"}`, false},
		{sample, "kv.put", `{"key":"k","value":"v"}`, true},
		{script, "probe.who", ``, false},
		{script, "probe.dice", ``, false},
		{script, "probe.effects", ``, false}, // a timer needs the time
		{script, "probe.lend", ``, true},
		{script, "probe.steps", `[{"Op":"get","Key":"k"}]`, false},
		{script, "probe.steps", `[{"Op":"put","Key":"k","Value":"v"},{"Op":"get","Key":"k"}]`, true},
	} {
		if outcome := r.call(r.invocation(c.module, c.method, c.argument)); outcome.Err != nil || outcome.Blind != c.blind {
			t.Errorf("%s %s gave %+v", c.method, c.argument, outcome)
		}
	}
}
