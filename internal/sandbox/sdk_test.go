package sandbox

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/project"
)

func build(t testing.TB, dir string) []byte {
	t.Helper()
	built, err := project.Build(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	return built.Module
}

func TestGoSDK(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/probe"))
	testProbe(r, hash, "main.go:")
	for range 2 {
		r.want(r.invocation(hash, "probe.buffers", `whole`), `"0 whole"`)
	}
	r.want(r.invocation(hash, "probe.file", ``), "true")
	r.wantFailure(r.invocation(hash, "probe.block", ``), "deadlock")
	r.wantFailure(r.invocation(hash, "probe.sleep", ``), "the function ran")
	r.wantFailure(r.invocation(hash, "probe.exit", ``), "exited")
}

func TestTypeScriptSDK(t *testing.T) {
	if scaffolds()["typescript"] == nil {
		t.Skip("set TAGALONG_TEST_NPM=1 to install the JavaScript engine from npm")
	}
	t.Parallel()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/script")); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{})
	hash := r.load(build(t, dir))
	testProbe(r, hash, "main.ts:23")

	for _, value := range []string{`76561198000000001`, `{"id":-9007199254740993,"n":[1.5,9007199254740991]}`, `"12345678901234567890"`, `0.1234567890123456`} {
		r.want(r.invocation(hash, "probe.keep", value), fmt.Sprintf(`[%s,%[1]s,["kept",%[1]s]]`, value))
	}
	mixed := r.want(r.invocation(hash, "probe.mix", ``), `[12345679,12345679,1,[["n",12345679]]]`)
	if at := mixed.Effects[len(mixed.Effects)-1].At; at != testTime.UnixMilli()+2000 {
		r.Errorf("a counter with a lifetime ends at %d", at)
	}
	r.wantFailure(r.invocation(hash, "probe.addToText", ``), `"word"`)
	keep := func(code string) *function.Invocation {
		return r.invocation(hash, "probe.keepCode", strconv.Quote(code))
	}
	r.want(keep("2 ** 60"), `["number",1.152921504606847e+18]`)
	r.want(keep("2n ** 60n"), `["bigint",1152921504606846976]`)
	r.want(keep("[null, {}]"), `["object",[null,{}]]`)
	for _, code := range []string{"() => 1", "undefined", "Symbol()", "{gold: NaN}", "[1 / 0]", "{items: new Map([[1, 2]])}"} {
		r.wantFailure(keep(code), "can't be stored")
	}

	misspelt := `import { define, read } from "tagalong"; define("f", { consistency: "strict", migrat() {}, methods: { m: read("any", () => 1) } });`
	if err := os.WriteFile(dir+"/main.ts", []byte(misspelt), 0o600); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, "a misspelt setting", hostile{build(t, dir), "unknown setting migrat"})
}

// testProbe holds the SDKs to the same behaviour.
func testProbe(r *rig, hash, crashSite string) {
	probe := func(method, argument string) *function.Invocation {
		return r.invocation(hash, "probe."+method, argument)
	}

	manifest := r.modules[hash].image.Functions["probe"]
	if manifest.Level != call.Bounded || manifest.Bound != 500*time.Millisecond || manifest.Methods["readSteps"] != (function.Method{Access: function.OwnPlayer}) {
		r.Errorf("the manifest is %+v", manifest)
	}

	if !slices.Equal(manifest.Migrations, []string{"migrate", "2", "1"}) {
		r.Errorf("the migrations are %q", manifest.Migrations)
	}

	who := probe("who", ``)
	who.Group, who.Caller = call.Group{Function: "renamed", Name: "zoë/1"}, call.Caller{Kind: call.FromGroup, ID: "f/g"}
	now := testTime.UnixMilli()
	r.want(who, fmt.Sprintf(`["renamed","zoë/1",2,"f/g",%d,%[1]d]`, now))

	roll := func(seed uint64) (dice []float64) {
		inv := probe("dice", ``)
		inv.Seed = seed
		if err := json.Unmarshal(r.call(inv).Result, &dice); err != nil {
			r.Fatal(err)
		}
		return dice
	}
	first, other := roll(1), roll(2)
	for i := range first {
		if first[i] == other[i] || first[i] != roll(1)[i] {
			r.Errorf("source %d of randomness doesn't follow the seed: %v, %v", i, first, other)
		}
	}

	if got, want := r.want(probe("effects", ``), "{}").Effects, []function.Effect{
		{Op: function.Put, Key: "k", Value: []byte("1"), At: now + 60_000, N: 60_000},
		{Op: function.Send, To: call.Group{Function: "f", Name: "g"}, Method: "m", Value: []byte("2")},
		{Op: function.SetTimer, Key: "once", Method: "steps", Value: []byte("3"), At: now + 1000},
		{Op: function.SetTimer, Key: "often", Method: "steps", Value: []byte("4"), At: now + 60_000, N: 60_000},
		{Op: function.CancelTimer, Key: "old"},
	}; !reflect.DeepEqual(got, want) {
		r.Errorf("the effects are %+v", got)
	}

	r.want(probe("log", ``), "{}")
	if len(r.lines) != 2 || r.lines[0].Text != "one" || r.lines[1] != (LogLine{Time: testTime, Group: call.Group{Function: "probe", Name: "g"}, Method: "log", Text: "two"}) {
		r.Errorf("the log is %+v", r.lines)
	}

	r.lines = nil
	crash := r.call(probe("crash", ``)).Err
	if !strings.HasSuffix(crash.Detail, "out of lanterns") || !strings.Contains(crash.Trace, crashSite) || !strings.Contains(fmt.Sprint(r.lines), crashSite) {
		r.Errorf("a crash gave %+v, and logged %v", *crash, r.lines)
	}

	r.want(probe("nest", "500"), "500")
	r.want(probe("churn", ``), "{}")
	r.wantFailure(probe("readSteps", `[{"Op":"delete","Key":"k"}]`), "declared a read")
	r.wantFailure(probe("steps", `[{`), "bad argument")
	for method, details := range map[string][]string{
		"crash":                {"out of lanterns", crashSite},
		"spin":                 {"the function ran"},
		"recurse":              {"stack"},
		"hoard":                {"64 MiB of memory"},
		"flood":                {"effects pass the limit"},
		function.MigrateMethod: {"from 3 to 14"},
		"$1":                   {"out of lanterns"},
	} {
		r.wantFailure(probe(method, `{"from":3,"to":14}`), details...)
		r.want(probe("remember", `"a secret"`), `""`)
		r.want(probe("remember", `"another"`), `""`)
	}
	testStateAgainstModel(r, probe)
}

// testStateAgainstModel plays random calls, each of which must see earlier calls' writes and its own.
func testStateAgainstModel(r *rig, probe func(method, argument string) *function.Invocation) {
	type step struct {
		Op, Key, Value string
		N              int
	}
	random := rand.New(rand.NewPCG(7, 7))
	values, counts := map[string]string{}, map[string]int{}
	key := func() string { return []string{"a/", "b/", "é/"}[random.IntN(3)] + fmt.Sprint(random.IntN(400)) }
	for range 60 {
		steps, want := []step{}, []string{}
		for range random.IntN(120) {
			s := step{Op: []string{"put", "put", "put", "put", "delete", "get", "add", "scan"}[random.IntN(8)], Key: key()}
			switch s.Op {
			case "put":
				s.Value = strings.Repeat("ü", random.IntN(4))
				values[s.Key] = s.Value
			case "delete":
				delete(values, s.Key)
			case "get":
				want = append(want, values[s.Key])
			case "add":
				s.Key, s.N = "count"+s.Key[:3], random.IntN(9)-4
				counts[s.Key] += s.N
				want = append(want, fmt.Sprint(counts[s.Key], counts[s.Key]))
			case "scan":
				s.Key, _, _ = strings.Cut(s.Key, "/")
				s.Value, s.N = key(), []int{0, 1, 3, 300}[random.IntN(4)]
				keys := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(k string) bool { return !strings.HasPrefix(k, s.Key) || k < s.Value })
				for _, k := range keys[:min(s.N, len(keys))] {
					want = append(want, fmt.Sprintf(`%s="%s"`, k, values[k]))
				}
			}
			steps = append(steps, s)
		}
		argument, _ := json.Marshal(steps)
		result, _ := json.Marshal(want)
		r.want(probe("steps", string(argument)), string(result))
	}
}

// scaffolds gives the languages that can be built here, each with its way to fill a folder.
func scaffolds() map[string]func(dir string) error {
	all := map[string]func(string) error{"go": project.Init}
	if os.Getenv("TAGALONG_TEST_NPM") != "" {
		all["typescript"] = project.InitTypeScript
	}
	return all
}

func loadScaffold(t testing.TB, initialize func(string) error) (*rig, string) {
	dir := t.TempDir() + "/counter"
	if err := initialize(dir); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{})
	return r, r.load(build(t, dir))
}

func TestScaffoldsWorkUnedited(t *testing.T) {
	for language, initialize := range scaffolds() {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			r, hash := loadScaffold(t, initialize)
			r.want(r.invocation(hash, "counter.add", `{"n":2}`), `{"count":2}`)
			r.wantFailure(r.invocation(hash, "counter.add", `{"n":-3}`), "below zero")
			r.want(r.invocation(hash, "counter.get", ``), `{"count":2}`)

			byPlayer := r.invocation(hash, "counter.add", `{"n":1}`)
			byPlayer.Caller = call.Caller{Kind: call.Player, ID: byPlayer.Group.Name}
			r.want(byPlayer, `{"count":3}`)
			byPlayer.Group.Name += "/2"
			r.wantFailure(byPlayer, "only the group that has its ID")
			if r.modules[hash].image.Functions["counter"].LocalWrites {
				t.Error("the scaffold declares local writes")
			}
		})
	}
}

func BenchmarkScaffold(b *testing.B) {
	for language, initialize := range scaffolds() {
		r, hash := loadScaffold(b, initialize)
		b.Run(language, func(b *testing.B) { r.benchmark(b, r.invocation(hash, "counter.add", `{"n":2}`)) })
	}
}
