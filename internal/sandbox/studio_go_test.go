package sandbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/tools/project"
)

// A studioCall is a call of a function that was written with no thought for speed, among so many stored values.
type studioCall struct {
	folder, target, argument string
	key                      string
	value                    func(random *rand.Rand, i int) string
	sizes                    []int
}

func storedItem(random *rand.Rand, i int) string {
	return fmt.Sprintf(`{"id":"item-%04d","count":%d,"name":"Élan lantern","kind":"tool","level":%d,"weight":%v,"bound":true,`+
		`"stats":{"attack":%d,"defence":%d,"luck":-2},"tags":["rare","frost"]}`, i, 1+random.IntN(99), random.IntN(60), float64(random.IntN(999))/10, random.IntN(500), random.IntN(500))
}

func storedPosition(random *rand.Rand, i int) string {
	return fmt.Sprintf(`{"player":"player-%04d","lat":%v,"lon":%v}`, i, 52.52+random.Float64()/200, 13.4+random.Float64()/200)
}

func storedLetter(random *rand.Rand, i int) string {
	return fmt.Sprintf(`{"id":"%d","from":{"name":"Zoë","level":%d},"sent":"2027-01-06T06:%02d:00.25Z","text":"Meet at the \"old\" bridge\nat dusk","gifts":{"gold":%d,"wick":2},"extra":{"mood":"glad"},"rank":"rare"}`,
		76561198000000000+i, random.IntN(60), random.IntN(60), random.IntN(500))
}

func storedCount(random *rand.Rand, _ int) string { return fmt.Sprint(random.IntN(1e6)) }

const backend, postbox = "../../examples/lanternfield/backend/go/", "testdata/postbox"

var studioCalls = []studioCall{
	{backend + "inventory", "inventory.grant", `{"item":"0007","n":1}`, "item/", storedItem, []int{200}},
	{backend + "inventory", "inventory.list", ``, "item/", storedItem, []int{20, 200, 2000}},
	{backend + "presence", "presence.update", `{"player":"0007","lat":52.520008,"lon":13.404954}`, "player/", storedPosition, []int{100}},
	{backend + "presence", "presence.around", `{"lat":52.5225,"lon":13.4025}`, "player/", storedPosition, []int{100, 5000}},
	{backend + "presence", "presence.everyone", `{"lat":52.5225,"lon":13.4025}`, "player/", storedPosition, []int{100, 5000}},
	{backend + "score", "score.add", `{"member":"0007","n":1}`, "points/", storedCount, []int{50}},
	{backend + "score", "score.get", ``, "points/", storedCount, []int{50, 500}},
	{postbox, "postbox.read", `{"key":"0007"}`, "letter/", storedLetter, []int{200}},
	{postbox, "postbox.decoded", ``, "letter/", storedLetter, []int{200, 2000}},
	{postbox, "postbox.untyped", ``, "letter/", storedLetter, []int{200}},
	{postbox, "postbox.raw", ``, "letter/", storedLetter, []int{200}},
	{postbox, "postbox.reused", ``, "letter/", storedItem, []int{200}},
	{postbox, "postbox.passed", ``, "letter/", storedItem, []int{200, 2000}},
}

// builds has a folder's module with the standard library as it is, and as `tagalong deploy` builds it.
type builds struct{ stock, deployed string }

func (r *rig) loadBoth(folder string) builds {
	stock, err := project.CompileGo(r.Context(), folder)
	if err != nil {
		r.Fatal(err)
	}
	return builds{r.load(stock), r.load(build(r, folder))}
}

func (c studioCall) store(r *rig, size int) {
	clear(r.state.values)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range size {
		r.state.apply([]function.Effect{{Op: function.Put, Key: fmt.Sprintf("%s%04d", c.key, i), Value: []byte(c.value(random, i))}})
	}
}

// run is rig.call, but it changes nothing, and tells the fuel.
func (c studioCall) run(r *rig, module string) (result []byte, fuel uint64) {
	inv := r.invocation(module, c.target, c.argument)
	before := r.method(inv).Fuel
	outcome, finished := r.Try(inv)
	if !finished {
		r.Run(inv, func(o function.Outcome) { outcome, finished = o, true })
		r.until(func() bool { return finished })
	}
	if outcome.Err != nil {
		r.Fatal(outcome.Err)
	}
	return outcome.Result, r.method(inv).Fuel - before
}

func TestDeployMakesJSONCheap(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	both := r.loadBoth(postbox)
	for _, c := range studioCalls {
		if c.folder == postbox {
			c.store(r, c.sizes[0])
			want, dear := c.run(r, both.stock)
			if got, cheap := c.run(r, both.deployed); !bytes.Equal(got, want) || 3*cheap > dear {
				t.Errorf("%s gave %.300s for %d fuel; the library gives %.300s for %d", c.target, got, cheap, want, dear)
			}
		}
	}
}

// BenchmarkGoStudio times whole calls, with the reset, and the way to a worker and back if they take it.
func BenchmarkGoStudio(b *testing.B) {
	r := newRig(b, Config{})
	loaded := map[string]builds{}
	for _, c := range studioCalls {
		for _, size := range c.sizes {
			for i, name := range []string{"stock", "deployed"} {
				b.Run(fmt.Sprint(c.target, "/", size, "/", name), func(b *testing.B) {
					if loaded[c.folder] == (builds{}) {
						loaded[c.folder] = r.loadBoth(c.folder)
					}
					both := loaded[c.folder]
					c.store(r, size)
					want, fuel := c.run(r, both.stock)
					for b.Loop() {
						var got []byte
						if got, fuel = c.run(r, [...]string{both.stock, both.deployed}[i]); !bytes.Equal(got, want) {
							b.Fatalf("got %.300s; want %.300s", got, want)
						}
					}
					b.ReportMetric(float64(fuel)/1000, "kfuel")
				})
			}
		}
	}
}
