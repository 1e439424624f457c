package sandbox

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/knownbug"
)

func TestAScriptComputesWhatNodeWouldOrFails(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/language")
	method := func(name, argument string) *function.Invocation {
		return r.invocation(hash, "language."+name, argument)
	}
	part := func(name string, test func()) {
		t.Run(name, func(t *testing.T) {
			r.TB, r.state.sorted = t, nil
			clear(r.state.values)
			test()
		})
	}
	part("async helpers", func() {
		r.wantFailure(method("buy", ``), "too poor")
		r.want(method("haggle", ``), `{}`)
		r.want(method("loot", ``), `{}`)
		r.want(method("counts", ``), `{"debt":10,"gem":1,"gold":0}`)
		r.want(method("ready", ``), `true`)
	})
	part("strict mode", func() { r.wantFailure(method("thaw", ``), "TypeError") })
	part("values that can't be read back", func() {
		for _, name := range []string{"map", "iterator", "buffer", "undefined", "hole", "function", "date", "error", "nan"} {
			r.wantFailure(method("put", strconv.Quote(name)), "can't be stored")
			r.wantFailure(method("send", strconv.Quote(name)), "can't be stored or sent")
		}
	})
	part("arguments", func() {
		const slow = `{"id":76561198000000001,"at":"1970-01-01T00:00:00.000Z","none":null,"bytes":{"0":7}}`
		var sent []string
		for _, effect := range r.want(method("readable", ``), slow).Effects {
			sent = append(sent, string(effect.Value))
		}
		if want := []string{slow, `1.152921504606847e+18`, `{"id":76561198000000001,"gold":1.152921504606847e+18}`, ``}; !slices.Equal(sent, want) {
			r.Fatalf("sent %q, want %q", sent, want)
		}
	})
	part("a script's own JSON", func() {
		r.want(method("pack", ``), `"{\"id\":\"76561198000000001\"}"`)
		r.wantFailure(method("copy", ``), "TypeError")
	})
	part("a caught overflow", func() { r.wantFailure(method("overflow", ``), "holds exactly") })
	part("a generator", func() { r.wantFailure(method("generate", ``), "can't be a generator") })
	part("a lifetime that is no number", func() {
		r.want(method("keep", `null`), `1`)
		r.wantFailure(method("keep", `false`), "must be a number")
	})
	part("a caught overflow of the stack", func() { r.wantFailure(method("descend", ``), "nest too deeply") })
	part("a large value with one odd part", func() { r.want(method("stock", ``), `{}`) })
	part("a long joined string", func() { r.want(method("joined", ``), `[]`) })
	part("a bigint beside a number", func() { r.want(method("mixed", ``), `[]`) })
	part("a logged cycle", func() { r.want(method("logCycle", ``), `{}`) })
}

func TestAScriptSortsByLocaleAsNodeWouldOrFails(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	outcome := r.call(r.invocation(r.loadScript("testdata/language"), "language.roster", ``))
	knownbug.Shows(t, "script-locale-compare-differs", func() error {
		if outcome.Err == nil && string(outcome.Result) != `["alice","bob","Zoe"]` {
			return fmt.Errorf("got %s", outcome.Result)
		}
		return nil
	})
}
