package sandbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/function"
	"tagalong/samples"
)

// gameCalls are about the game's mix, with the samples' method where it is another.
var gameCalls = []struct {
	target, argument, sample string
	share                    int
}{
	{"inventory.grant", `{"item":"0007","n":1}`, "", 5},
	{"inventory.list", `{}`, "", 3},
	{"score.add", `{"member":"0007","n":1}`, "", 2},
	{"score.get", `{}`, "", 3},
	{"presence.update", `{"player":"0007","lat":52.520008,"lon":13.404954}`, "", 3},
	{"presence.around", `{"lat":52.5225,"lon":13.4025,"limit":20}`, "presence.nearby", 4},
}

// BenchmarkGame times the game's calls in a random order, each with the processor's caches emptied, as at an edge.
// It gives each method's median, with its reset, and their mean by the game's mix.
func BenchmarkGame(b *testing.B) {
	for _, language := range []string{"samples", "go", "ts"} {
		b.Run(language, func(b *testing.B) {
			r, random := newRig(b, Config{}), rand.New(rand.NewPCG(1, 1))
			calls, mix := r.game(language)
			evictor, took := make([]byte, 64<<20), make([][]time.Duration, len(calls))
			for b.Loop() {
				for i := 0; i < len(evictor); i += 64 {
					evictor[i]++
				}
				i, began := mix[random.IntN(len(mix))], time.Now()
				if done := r.modules[calls[i].Code.Module].image.try(calls[i], maxFuel); done.Err != nil {
					b.Fatal(done.Err)
				}
				took[i] = append(took[i], time.Since(began))
			}
			var mean float64
			for i, times := range took {
				if slices.Sort(times); len(times) > 0 {
					median := float64(times[len(times)/2].Nanoseconds())
					b.ReportMetric(median/1000, "µs/"+calls[i].Method)
					mean += median * float64(gameCalls[i].share) / float64(len(mix))
				}
			}
			b.ReportMetric(mean, "ns/op")
		})
	}
}

// game gives an invocation for each of the game's calls, and their indexes in proportion.
func (r *rig) game(language string) (calls []*function.Invocation, mix []int) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 200 {
		r.store(fmt.Sprintf("item/%04d", i), storedItem(random, i))
		r.store(fmt.Sprintf("points/%04d", i%50), storedCount(random, i))
		r.store(fmt.Sprintf("player/%04d", i%100), storedPosition(random, i%100))
	}
	r.fill("p/player-%06d", 100, position)
	r.fill("i/item-%02d", 5, "\x01\x02\x00\x00\x00\x00\x00\x00")
	modules := map[string]string{}
	for i, c := range gameCalls {
		name, _, _ := strings.Cut(c.target, ".")
		switch {
		case language == "samples":
			if modules[name] = r.load(samples.Module()); c.sample != "" {
				c.target = c.sample
			}
		case modules[name] != "":
		case language == "go":
			modules[name] = r.load(build(r, backend+name))
		default:
			modules[name] = r.loadScript("../../examples/lanternfield/backend/ts/" + name)
		}
		calls, mix = append(calls, r.invocation(modules[name], c.target, c.argument)), append(mix, slices.Repeat([]int{i}, c.share)...)
	}
	return calls, mix
}
