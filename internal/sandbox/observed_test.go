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
