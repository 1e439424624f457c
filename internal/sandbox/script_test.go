package sandbox

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/guest/entry"
	"tagalong/internal/function"
)

var scriptSeeds = flag.Int("script-seeds", 16, "how many seeds the properties of scripts try")

// loadScript builds a copy of a folder.
func (r *rig) loadScript(source string) string { return r.load(r.buildScript(source)) }

func (r *rig) buildScript(source string) []byte {
	if scaffolds()["typescript"] == nil {
		r.Skip("set TAGALONG_TEST_NPM=1 to install the JavaScript engine from npm")
	}
	dir := r.TempDir()
	if err := os.CopyFS(dir, os.DirFS(source)); err != nil {
		r.Fatal(err)
	}
	return build(r, dir)
}

func (r *rig) store(key, value string) {
	r.state.values[key], r.state.sorted = entry.OfValue([]byte(value), 0), nil
}

// jsonWriter makes up JSON. Unless it is odd, the runtime should read it without the SDK's help.
type jsonWriter struct {
	*rand.Rand
	odd bool
}

func (w jsonWriter) oneOf(all ...string) string { return all[w.IntN(len(all))] }

func (w jsonWriter) several(most int, separator string, part func() string) string {
	parts := make([]string, w.IntN(most+1))
	for i := range parts {
		parts[i] = part()
	}
	return strings.Join(parts, separator)
}

func (w jsonWriter) space() string { return w.oneOf("", "", "", "", "", "", " ", "\n\t\r ") }

func (w jsonWriter) text() string {
	return `"` + w.several(4, "", func() string {
		if w.odd && w.IntN(20) == 0 {
			return w.oneOf("\xff", "\xe2\x82", "\xc0\xa2", "\xed\xa0\x80", "\xf0", "\t", "\x00", `\x`, `\u12`)
		}
		return w.oneOf("a", "lantern", "1234567890123456", "é", "€", "😀", "\x7f", `\n`, `\"`, `\\`, `\/`, `\u0000`, `\ud83d`, `\ude00`, ",:]}")
	}) + `"`
}

func (w jsonWriter) number() string {
	if w.odd && w.IntN(8) == 0 {
		return w.oneOf("01", "-", "1.", ".5", "1e", "+1", "1e+-2", "0x1", "1_0", "9223372036854775808", "-123456789012345678901234567890", "NaN")
	}
	f := w.Float64() * math.Pow(10, float64(w.IntN(22)-6))
	return w.oneOf("", "-") + w.oneOf(
		fmt.Sprint(w.IntN(100)), fmt.Sprint(w.Int64()>>w.IntN(63)), fmt.Sprint(1<<53-2+w.IntN(4)), "0", "0.0", "1.0", "1E400", "2147483648",
		strconv.FormatFloat(f, 'f', -1, 64), strconv.FormatFloat(f, 'f', 1+w.IntN(20), 64), strconv.FormatFloat(f, 'e', -1, 64),
		strconv.FormatFloat(math.Ldexp(1-w.Float64()*1e-15, w.IntN(20)), 'f', 16, 64), fmt.Sprint(1<<52+w.IntN(9), ".5"),
	)
}

func (w jsonWriter) value(depth int) string {
	inner := func() string { return w.space() + w.value(depth+1) + w.space() }
	switch kind := w.IntN(8); {
	case kind < 3 && depth < 3:
		return "{" + w.several(6, ",", func() string {
			key := w.oneOf(`"a"`, `"a"`, `"count"`, `"count2"`, `"\u0061"`, `"7"`, `"3"`, `"__proto__"`, `"toJSON"`, `"a key of more than sixteen bytes"`, w.text())
			return w.space() + key + w.space() + ":" + inner()
		}) + w.space() + "}"
	case kind == 3 && depth < 3:
		return "[" + w.several(9, ",", inner) + w.space() + "]"
	case kind == 4:
		return w.text()
	case kind == 5:
		return w.oneOf("true", "false", "null")
	}
	return w.number()
}

// damaged sometimes cuts a text, or changes a byte of it.
func (w jsonWriter) damaged(text string) string {
	at, deep := w.IntN(len(text)), w.IntN(50)
	return w.oneOf(text, text, text, text[:at]+" ", text[:at]+w.oneOf("", ",", "]", "}", `"`, "\x00", "0", "e", "\\")+text[at+1:]+" ", text+"\x00",
		strings.Repeat(`[{"a":1,"b":2,"c":3,"d":4,"e":5,"f":6,"g":7,"h":8,"i":{"a":1,"b":2,"c":3,"d":4,"e":5,"f":6,"g":7,"h":8,"i":`, deep/3)+text+strings.Repeat("}}]", deep/3))
}

func TestScriptsJSONIsTheEnginesOwn(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/json")
	var texts []string
	check := func(method string, seed uint64, odd bool) []function.Effect {
		inv := r.invocation(hash, "json."+method, fmt.Sprint(odd))
		inv.Seed, inv.Group.Name = seed, strings.Join(texts, "|next|")
		outcome := r.call(inv)
		if result := string(outcome.Result); !strings.HasPrefix(result, `{"slowly":`) || odd == (result == `{"slowly":0}`) {
			t.Fatalf("%s, seed %d: %s %v", method, seed, result, outcome.Err)
		}
		return outcome.Effects
	}
	for seed := range uint64(*scriptSeeds) {
		w := jsonWriter{rand.New(rand.NewPCG(seed, 1)), seed%2 == 1}
		clear(r.state.values)
		texts = nil
		for i := range 40 {
			text := w.space() + w.value(0) + w.space()
			if w.odd {
				text = w.damaged(text)
			}
			texts = append(texts, text)
			r.store(fmt.Sprintf("value/%04d", i), text)
		}
		check("decode", seed, w.odd)
		for pair := range slices.Chunk(check("encode", seed, w.odd), 2) {
			if got := (entry.Entry{Kind: pair[0].Kind, Bytes: pair[0].Value}).AppendValue(nil); string(got) != pair[1].Key[1:] {
				t.Fatalf("seed %d: got %s, want %s", seed, got, pair[1].Key[1:])
			}
		}
	}
}

func TestScriptsRunAsInNode(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/workout")
	const program = `await import("data:text/javascript," + encodeURIComponent(fs.readFileSync("testdata/workout/exercises.js"))).then(({ exercises }) => {
		for (const name in exercises) for (let seed = 0; seed < (exercises[name].length ? %d : 1); seed++) console.log(name, seed + "", JSON.stringify(exercises[name](seed)));
	})`
	answers, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", `import fs from "node:fs";`+fmt.Sprintf(program, *scriptSeeds/2)).Output()
	if err != nil || len(answers) == 0 {
		t.Fatal("node gave no answers: ", err)
	}
	for line := range strings.Lines(string(answers)) {
		parts := strings.SplitN(strings.TrimSpace(line), " ", 3)
		r.want(r.invocation(hash, "workout."+parts[0], parts[1]), parts[2])
	}

	load := `{"load":"` + strings.Repeat("x", 100_000) + `"`
	r.store("big", "["+load+"}]")
	r.store("bad", "["+load+",}]")
	r.store("at/a", `{"lat":1.001,"lon":2}`)
	r.store("at/b", `{"lat":1,"lon":2}`)
	r.store("at/c", `{"lat":1.002,"lon":2}`)
	for i := range 301 {
		r.store(fmt.Sprintf("n/%03d", i), fmt.Sprint(i))
	}
	r.want(r.invocation(hash, "workout.scans", ``),
		`[["n/000",0],{"done":true},["n/000n/000","n/000n/001","n/001n/001","n/001n/002"],[299,300],[],"[object Generator]"]`)
	r.want(r.invocation(hash, "workout.cycles", ``), `{}`)
	r.want(r.invocation(hash, "workout.reads", ``), `{}`)
	r.want(r.invocation(hash, "workout.ranks", ``), `[3,299,0]`)
	r.want(r.invocation(hash, "workout.from", ``), `[[["n/298",298]],[["n/300",300]],3,[]]`)
	r.want(r.invocation(hash, "workout.ahead", ``), `[2,3,298,0]`)
	r.want(r.invocation(hash, "workout.queries", ``), `[[["n/300",300],["n/299",299]],[["n/000",0]],[],[["at/b",{"lat":1,"lon":2}],["at/a",{"lat":1.001,"lon":2}]],["at/b"]]`)
}

// BenchmarkScript times whole calls of Lanternfield's backend in TypeScript, and of other scripts, with the reset.
func BenchmarkScript(b *testing.B) {
	item := func(i int) (string, string) {
		return fmt.Sprintf("item/item-%04d", i), fmt.Sprintf(`{"id":"item-%04d","count":%d,"name":"Lantern of dusk %[1]d","kind":"weapon","level":%[3]d,`+
			`"weight":%[3]d.25,"bound":false,"stats":{"attack":%[2]d,"defence":%[3]d,"luck":7},"tags":["rare","fire"]}`, i, i*37%1000, i%60)
	}
	points := func(i int) (string, string) { return fmt.Sprintf("points/player-%04d", i), fmt.Sprint(i * 7919 % 1009) }
	position := func(i int) (string, string) {
		return fmt.Sprintf("player/player-%04d", i),
			fmt.Sprintf(`{"player":"player-%04d","lat":%v,"lon":%v}`, i, 52.52+float64(i*31%100)/17001, 13.4+float64(i*17%100)/11003)
	}
	for _, c := range []struct {
		function, method, argument string
		entry                      func(int) (key, value string)
		sizes                      []int
	}{
		{"inventory", "grant", `{"item":"item-0007","n":1}`, item, []int{200}},
		{"inventory", "list", ``, item, []int{20, 200, 2000}},
		{"score", "add", `{"member":"player-0007","n":1}`, points, []int{50}},
		{"score", "get", ``, points, []int{50, 500}},
		{"presence", "update", `{"player":"player-0007","lat":52.52000812345678,"lon":13.404954123456789}`, position, []int{100}},
		{"presence", "around", `{"lat":52.523,"lon":13.404}`, position, []int{100, 5000}},
		{"presence", "everyone", `{"lat":52.523,"lon":13.404}`, position, []int{100, 5000}},
		{"idioms", "reshape", ``, item, []int{200}},
		{"idioms", "group", ``, item, []int{200}},
		{"idioms", "save", ``, item, []int{200}},
		{"idioms", "dated", ``, item, []int{200}},
	} {
		b.Run(c.function+"."+c.method, func(b *testing.B) {
			r := newRig(b, Config{})
			source := "../../examples/lanternfield/backend/ts/" + c.function
			if c.function == "idioms" {
				source = "testdata/idioms"
			}
			hash := r.loadScript(source)
			for _, size := range c.sizes {
				clear(r.state.values)
				for i := range size {
					r.store(c.entry(i))
				}
				inv := r.invocation(hash, c.function+"."+c.method, c.argument)
				b.Run(fmt.Sprint(size), func(b *testing.B) { r.benchmarkAlone(b, inv, nil) })
				b.Run(fmt.Sprint(size, "-cold"), func(b *testing.B) { r.benchmarkAlone(b, inv, make([]byte, 64<<20)) })
			}
		})
	}
}

// benchmarkAlone leaves out the choice of where a call runs. On a shared machine its quickest tenth says more than its mean.
func (r *rig) benchmarkAlone(b *testing.B, inv *function.Invocation, evictor []byte) {
	var took []time.Duration
	var fuel int64
	for b.Loop() {
		for i := 0; i < len(evictor); i += 64 { // empties the processor's caches
			evictor[i]++
		}
		began := time.Now()
		done := r.modules[inv.Code.Module].image.try(inv, maxFuel)
		if fuel = done.fuel; done.outgrown {
			began, fuel = time.Now(), 0
			r.Run(inv, func(o function.Outcome) { done.Outcome, done.outgrown = o, false })
			r.until(func() bool { return !done.outgrown })
		}
		if took = append(took, time.Since(began)); done.Err != nil {
			b.Fatal(done.Err)
		}
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/10]), "p10-ns")
	b.ReportMetric(float64(fuel), "fuel")
}
