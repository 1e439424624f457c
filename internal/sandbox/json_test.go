package sandbox

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/sandbox/testdata/odd/trials"
)

// oddGuest runs trials in a module as `tagalong deploy` builds it, and holds it to this process's encoding/json.
type oddGuest struct {
	*rig
	hash string
}

func newOddGuest(t testing.TB) oddGuest {
	r := newRig(t, Config{})
	return oddGuest{r, r.load(build(t, "testdata/odd"))}
}

func (g oddGuest) try(t *testing.T, trial []byte) {
	t.Helper()
	got := g.call(g.invocation(g.hash, "odd.try", string(trial)))
	if want := trials.Run(trial); got.Err != nil || string(got.Result) != want {
		t.Fatalf("%v from %q, with %v:\ngot %s, %v\nwant %s", trials.Types[int(trial[0])%len(trials.Types)], trial[3:], trial[:3], got.Result, got.Err, want)
	}
}

var (
	jsonToken = regexp.MustCompile(`"(\\.|[^"\\])*"|[^][{}:,"]+|.`)
	oddTokens = strings.Fields(`null true false nul 0 -0 01 - 1.0 1. 1e2 1E+2 1e999 1e-999 3.5e38 127 128 -128 -129 255 256 65536 4294967296
		9223372036854775807 9223372036854775808 -9223372036854775808 -9223372036854775809 18446744073709551615 18446744073709551616
		"" "1" "-0" "+1" "01" "300" "null" "\u0031" "\ud83c\udfee" "\ud83c" "\ud83c\u0041" "\udfee\ud83c" "\u00E9" "\u12g4" "\'" "\/" "five5"
		"QQ==" "QQ" "Q\nQ==" "====" "2027-01-06T06:00:00Z" "2027-01-06T06:00:00,5Z" "2027-01-06T06:00:00+00:00" "2027-02-30T06:00:00Z" "2027-01-06T06:00:00\u005a"
		"\u212aind" "ſky" "éLAN" "<a&b>" "-" [] {} [null] [1,2,3,4] [1,] {"a":1,"a":{}} {"a":1,} , : ] } "` + " \"\xff\xe2\x80\" \"\x01\" \x00")
)

// oddTrial has the JSON of a random value, usually of the type under trial, and usually spoilt a little.
func oddTrial(random *rand.Rand) []byte {
	number := random.IntN(len(trials.Types))
	value := reflect.New(trials.Types[number])
	if random.IntN(20) == 0 {
		value = reflect.New(trials.Types[random.IntN(len(trials.Types))])
	}
	trials.Fill(value.Elem(), random, 3)
	text, _ := json.Marshal(value.Interface())
	tokens := append(jsonToken.FindAllString(string(text), -1), "")
	for range random.IntN(3) {
		at := random.IntN(len(tokens))
		for tries := 0; tries < 3 && strings.Contains("[]{}:,", tokens[at]); tries++ {
			at = random.IntN(len(tokens))
		}
		switch odd := oddTokens[random.IntN(len(oddTokens))]; random.IntN(8) {
		case 0:
			tokens[at] = strings.ToUpper(tokens[at])
		case 1:
			tokens[at] = " \t" + tokens[at] + "\r\n"
		case 2: // again, with another value
			if at+1 < len(tokens) && tokens[at+1] == ":" {
				tokens = slices.Insert(tokens, at, tokens[at], ":", odd, ",")
			}
		case 3:
			tokens[at] = "null"
		default:
			tokens[at] = odd
		}
	}
	return append([]byte{byte(number), byte(random.Uint32()), byte(random.Uint32())}, strings.Join(tokens, "")...)
}

func TestAGuestsJSONIsTheStandardLibrarys(t *testing.T) {
	t.Parallel()
	g := newOddGuest(t)
	for number := range trials.Types {
		for _, token := range oddTokens {
			g.try(t, append([]byte{byte(number), byte(len(token) % 2), 0}, token...))
		}
	}
	random := rand.New(rand.NewPCG(21, 21))
	for range 4000 {
		g.try(t, oddTrial(random))
	}
	for number, of := range trials.Types {
		switch nest := func(opening, middle, closing string, depth int) {
			g.try(t, append([]byte{byte(number), 0, 0}, strings.Repeat(opening, depth)+middle+strings.Repeat(closing, depth)...))
		}; of.Name() {
		case "chain": // would take 2^40 steps if each level tried twice
			nest(`{"Next":`, `{"N":300}`, `}`, 40)
		case "tree":
			nest(`{"Left":`, `{}`, `}`, 300)
			nest(`{"other":`, `1`, `}`, 10_001)
		}
	}
	g.want(g.invocation(g.hash, "odd.collect", ``), ``)
}

func TestGoroutinesJSONIsTheStandardLibrarysUnderATinyHeap(t *testing.T) {
	t.Parallel()
	g, random := newOddGuest(t), rand.New(rand.NewPCG(22, 22))
	for range 8 {
		var batch, want string
		for range 300 {
			trial := oddTrial(random)
			batch, want = batch+hex.EncodeToString(trial)+" ", want+trials.Run(trial)
		}
		g.want(g.invocation(g.hash, "odd.together", batch), want)
		g.want(g.invocation(g.hash, "odd.togetherAfterMuch", batch), want)
	}
}

func TestAMarshalerRunsOnceThoughTheHostDeclinesALaterPart(t *testing.T) {
	t.Parallel()
	g := newOddGuest(t)
	g.want(g.invocation(g.hash, "odd.serials", ``), trials.Serials())
}

func TestWhatJSONAllocatesIsFreed(t *testing.T) {
	t.Parallel()
	g := newOddGuest(t)
	g.want(g.invocation(g.hash, "odd.dropEach", ``), ``)
	g.want(g.invocation(g.hash, "odd.dropTexts", ``), ``)
}

func TestConversionsThatFittedTheFourthReleasesLimitStillDo(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/decoder"))
	convert := func(method string, left, waived int64) error {
		done, in := r.modules[hash].image.attempt(nil, run{inv: r.invocation(hash, "decoder."+method, `30000`), tolls: maxFuel + waived - left, waived: waived}, 0)
		if in.close(); done.Err != nil {
			return done.Err
		}
		return nil
	}
	for method, took := range map[string]int64{"pointers": 63_878_000, "lists": 95_998_000, "numbers": 90_059_000, "items": 544_206_000} {
		if err := convert(method, took, 0); err != nil {
			t.Errorf("%s, with the %d fuel that it took then: %v", method, took, err)
		}
	}
	if convert("pointers", 63_878_000, maxWaivedFuel) == nil {
		t.Error("fuel is waived without end")
	}
}

func TestThePartsOfOneTextAreFreedApart(t *testing.T) {
	t.Parallel()
	g := newOddGuest(t)
	g.want(g.invocation(g.hash, "odd.dropParts", ``), ``)
	g.want(g.invocation(g.hash, "odd.dropLists", ``), ``)
	g.want(g.invocation(g.hash, "odd.keepNames", ``), strings.Repeat("n", 70))
}

func TestGoroutinesGetTheirOwnAnswers(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/goroutines"))
	for _, method := range []string{"encode", "decode", "describe", "get", "mixed"} {
		if got := r.call(r.invocation(hash, "goroutines."+method, ``)); got.Err != nil {
			t.Errorf("%s: %v", method, got.Err)
		}
	}
	r.wantFailure(r.invocation(hash, "goroutines.overtake", ``), "deploy it again")
	r.want(r.invocation(hash, "goroutines.crowd", `30`), ``)
	r.wantFailure(r.invocation(hash, "goroutines.crowd", `40`), "deploy it again")
}

// Run it on one core, as with taskset: on several, the instrumented compiler passes its time limit.
func FuzzGuestJSON(f *testing.F) {
	if !fuzzing() {
		f.Skip("its seeds are among those of TestAGuestsJSONIsTheStandardLibrarys")
	}
	g, random := newOddGuest(f), rand.New(rand.NewPCG(21, 21))
	for range 2000 {
		f.Add(oddTrial(random))
	}
	f.Fuzz(func(t *testing.T, trial []byte) {
		if len(trial) >= 3 && len(trial) < 4<<10 {
			g.try(t, trial)
		}
	})
}

func fuzzing() bool { return flag.Lookup("test.fuzz").Value.String() != "" }
