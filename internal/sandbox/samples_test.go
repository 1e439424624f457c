package sandbox

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/samples"
)

func TestSamplesDeclareTheirLevels(t *testing.T) {
	module, err := Validate(t.Context(), sharedCache, samples.Module())
	if err != nil {
		t.Fatal(err)
	}
	if module.Hash != samples.Hash() || !slices.Equal(slices.Sorted(maps.Keys(module.Functions)), slices.Sorted(slices.Values(samples.Names()))) {
		t.Fatalf("got %+v", module)
	}
	for name, level := range map[string]call.Level{"inventory": call.Strict, "score": call.Bounded, "presence": call.Causal, "kv": call.Strict} {
		if _, manifest, err := module.Function(name); err != nil || manifest.Level != level {
			t.Errorf("%s is %v, %v; want %v", name, manifest.Level, err, level)
		}
	}
	if _, _, err := module.Function("absent"); err == nil {
		t.Error("a module of several functions gave one under another name")
	}
}

func TestSampleMethods(t *testing.T) {
	r := newRig(t, Config{})
	hash := r.load(samples.Module())
	for _, step := range [][3]string{ // a result that isn't an object is part of an error
		{"inventory.list", ``, `{"items":{}}`},
		{"inventory.grant", `{"item":"lamp","n":5}`, `{"count":5}`},
		{"inventory.spend", `{"item":"lamp","n":6}`, `only 5 held`},
		{"inventory.spend", `{"item":"lamp","n":-1}`, `zero or more`},
		{"inventory.spend", ` { "n" : 2, "x": [1, {"y": null}], "item" : "l\u0061mp" } `, `{"count":3}`},
		{"inventory.grant", `{"item":"lamp","n":9223372036854775807}`, `overflow`},
		{"inventory.list", `{}`, `{"items":{"lamp":3}}`},
		{"score.get", `null`, `{"total":0}`},
		{"score.add", `{"n":-9223372036854775808}`, `{"total":-9223372036854775808}`},
		{"score.add", `{"n":-1}`, `overflow`},
		{"score.add", `{"n":1.5}`, `64-bit integer`},
		{"score.add", `{"n":1`, `expected '}'`},
		{"presence.update", `{"player":"b","lat":52.5,"lon":-1e-3}`, `{}`},
		{"presence.update", `{"player":"a","lat":1,"lon":2}`, `{}`},
		{"presence.update", `{"player":"a","lat":1e999,"lon":2}`, `finite`},
		{"presence.nearby", `{"limit":1}`, `{"players":[{"player":"a","lat":1,"lon":2}]}`},
		{"presence.leave", `{"player":"a"}`, `{}`},
		{"presence.nearby", `{"limit":9}`, `{"players":[{"player":"b","lat":52.5,"lon":-1e-3}]}`},
		{"kv.get", `{"key":"k"}`, `{"value":null}`},
		{"kv.cas", `{"key":"k","old":"","new":"x"}`, `{"swapped":false}`},
		{"kv.cas", `{"key":"k","old":null,"new":""}`, `{"swapped":true}`},
		{"kv.cas", `{"key":"k","old":null,"new":"x"}`, `{"swapped":false}`},
		{"kv.cas", `{"key":"k","old":"","new":"\"\\\n\ud83c\udfeeé"}`, `{"swapped":true}`},
		{"kv.add", `{"key":"k","n":7}`, `{"count":7}`},
		{"kv.put", `{"key":"k","value":7}`, `"value" must be a string`},
		{"kv.dump", `{}`, `{"values":{"k":"\"\\\u000a🏮é"},"counts":{"k":7}}`},
		{"kv.delete", `{"key":"k"}`, `{}`},
		{"kv.get", `{"key":"k"}`, `{"value":null}`},
		{"kv.count", `{"key":"k"}`, `{"count":7}`},
	} {
		if inv := r.invocation(hash, step[0], step[1]); strings.HasPrefix(step[2], "{") {
			r.want(inv, step[2])
		} else {
			r.wantFailure(inv, step[2])
		}
	}
}

func (r *rig) fill(format string, count int, value string) {
	for i := range count {
		r.state.apply([]function.Effect{{Op: function.Put, Key: fmt.Sprintf(format, i), Value: []byte(value)}})
	}
}

const position = `,"lat":52.520008,"lon":13.404954}`

func TestNearbyCostsWhatItReturns(t *testing.T) {
	r := newRig(t, Config{})
	r.fill("p/player-%06d", 20_000, position)
	hash := r.load(samples.Module())
	outcome, _ := r.modules[hash].image.attempt(r.modules[hash].image.inline.common, run{inv: r.invocation(hash, "presence.nearby", `{"limit":20}`)}, 0)
	if strings.Count(string(outcome.Result), "lat") != 20 || r.state.visited != 20 {
		t.Fatalf("it visited %d keys for %s", r.state.visited, outcome.Result)
	}
}

func TestDumpOfAFullGroup(t *testing.T) {
	for _, shape := range []struct{ keys, valueBytes int }{{250_000, 16}, {100, 64 << 10}} {
		r := newRig(t, Config{})
		r.fill("v/key-%06d", shape.keys, strings.Repeat("x", shape.valueBytes))
		outcome := r.call(r.invocation(r.load(samples.Module()), "kv.dump", ``))
		var dump struct{ Values map[string]string }
		if err := json.Unmarshal(outcome.Result, &dump); err != nil || len(dump.Values) != shape.keys {
			t.Fatalf("got %d of %d keys: %v, %v", len(dump.Values), shape.keys, outcome.Err, err)
		}
	}
}

// BenchmarkTry times whole calls, with the reset.
func BenchmarkTry(b *testing.B) {
	r := newRig(b, Config{})
	hash := r.load(samples.Module())
	r.fill("p/player-%06d", 1000, position)
	r.fill("i/item-%02d", 20, "\x01\x02\x00\x00\x00\x00\x00\x00")
	for _, c := range [][3]string{
		{"kv.add", `{"key":"steps","n":1}`},
		{"kv.put", `{"key":"k","value":"` + strings.Repeat("x", 4<<10) + `"}`, "/4KiB"},
		{"score.get", `{}`},
		{"inventory.spend", `{"item":"item-07","n":1}`},
		{"inventory.list", `{}`, "/20"},
		{"presence.update", `{"player":"player-000007","lat":52.520008,"lon":13.404954}`},
		{"presence.nearby", `{"limit":20}`, "/20"},
		{"presence.nearby", `{"limit":200}`, "/200"},
		{"kv.add", `{"key":"steps","n":1}`, "/after-the-rest"},
	} {
		b.Run(c[0]+c[2], func(b *testing.B) { r.benchmark(b, r.invocation(hash, c[0], c[1])) })
	}
}

func (r *rig) benchmark(b *testing.B, inv *function.Invocation) {
	b.ReportAllocs()
	missed := 0
	for b.Loop() {
		r.medium = 0 // a node does other things between calls
		if outcome, finished := r.Try(inv); outcome.Err != nil {
			b.Fatal(outcome.Err)
		} else if !finished {
			missed++
			r.call(inv)
		}
	}
	b.ReportMetric(float64(missed)/float64(b.N), "given-up/op")
}

// BenchmarkCold gives the median of a game's mix of calls, each with the processor's caches emptied, as at a quiet edge.
func BenchmarkCold(b *testing.B) {
	r := newRig(b, Config{})
	hash := r.load(samples.Module())
	r.fill("p/player-%06d", 1000, position)
	r.fill("i/item-%02d", 5, "\x01\x02\x00\x00\x00\x00\x00\x00")
	var mix []*function.Invocation
	for _, c := range [][2]string{
		{"score.get", `{}`}, {"score.add", `{"n":1}`}, {"inventory.spend", `{"item":"item-02","n":1}`}, {"inventory.list", `{}`},
		{"presence.update", `{"player":"player-000007","lat":52.520008,"lon":13.404954}`}, {"presence.nearby", `{"limit":10}`},
	} {
		mix = append(mix, r.invocation(hash, c[0], c[1]))
	}
	evictor := make([]byte, 64<<20)
	var took []time.Duration
	for b.Loop() {
		for i := 0; i < len(evictor); i += 64 {
			evictor[i]++
		}
		began := time.Now()
		r.Try(mix[len(took)%len(mix)])
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2]), "ns/op")
}
