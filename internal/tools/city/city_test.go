package city

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"tagalong/internal/member"
)

const sample = `[round_trip_ms]
radio = 12                # a comment
same_domain = 1.5
edge_to_edge = 3
per_km = 0.25
edge_to_regional = 10
regional_to_regional = 2
between_metros = 16
jitter = 1

[[node]]
name = "e1"
kind = "edge"
metro = "north"
domain = "hub1"
lat = 52
lon = 13.40
memory_mib = 512
[[node]]
name = "r1"
kind = "regional"
metro = "north"
domain = "r1"
lat = 52.5
lon = 13
[[node]]
name = "r2"
kind = "regional"
metro = "north"
domain = "r2"
lat = 52.5
lon = 13
[[node]]
name = "r3"
kind = "regional"
metro = "south"
domain = "r3"
lat = 48
lon = 11
`

func load(t testing.TB, name string) *City {
	t.Helper()
	c, err := Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	want := member.Profile{Name: "e1", Kind: member.Edge, Metro: "north", Domain: "hub1", Lat: 52, Lon: 13.4, Cores: 4, MemoryMiB: 512}
	for name, text := range map[string]string{"clean": sample, "BOM": "\ufeff" + sample, "CRLF": strings.ReplaceAll(sample, "\n", "\r\n"), "UTF-16": utf16} {
		c, err := Parse([]byte(text))
		if err != nil || c.RoundTrips != Near || c.Nodes[0] != want || len(c.Nodes) != 4 {
			t.Errorf("%s: got %+v, %v", name, c, err)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ old, new, want string }{
		{"radio = 12", "radio = twelve", "line 2"},
		{"radio = 12", "raido = 12", `line 2: unknown key "round_trip_ms.raido"`},
		{"jitter = 1", "jitter = -1", "round_trip_ms.jitter is -1"},
		{"jitter = 1", "jitter = nan", "round_trip_ms.jitter is NaN"},
		{`"edge"`, `"cloud"`, `node 1 ("e1"): kind is "cloud"`},
		{`"e1"`, `"../e1"`, "name must be"},
		{`name = "r2"`, `name = "R1"`, "duplicate name, already used by node 2"},
		{"lat = 52\n", "", "lat and lon are both required"},
		{"lat = 52\n", "lat = 520\n", "lat is 520"},
		{"lat = 52\n", "lat = \"52\"\n", "line 16"},
		{"domain = \"hub1\"\n", "", "domain is required"},
		{"memory_mib = 512", "memory_mib = 0", "memory_mib is 0"},
		{"memory_mib = 512", "cores = 0", "cores is 0"},
		{`"regional"`, `"edge"`, "at least three regional nodes, and this one has 2"},
	} {
		_, err := Parse([]byte(strings.Replace(sample, test.old, test.new, 1)))
		if err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("with %q: got %v, want %q", test.new, err, test.want)
		}
	}
}

func TestRoundTrips(t *testing.T) {
	node := func(name string, kind member.Kind, metro, domain string, km float64) member.Profile {
		return member.Profile{Name: name, Kind: kind, Metro: metro, Domain: domain, Lat: km / 111.195}
	}
	edge, regional := node("e", member.Edge, "n", "hub", 0), node("r", member.Regional, "n", "r", 0)
	c := &City{RoundTrips: Near}
	for _, test := range []struct {
		a, b member.Profile
		ms   float64
	}{
		{edge, edge, 0},
		{edge, node("x", member.Edge, "n", "hub", 8), 1.5},
		{edge, node("x", member.Edge, "n", "other", 8), 5},
		{edge, regional, 10},
		{regional, node("x", member.Regional, "n", "x", 8), 2},
		{regional, node("x", member.Regional, "s", "x", 500), 16},
		{edge, node("x", member.Regional, "s", "x", 500), 26},
		{edge, node("x", member.Edge, "s", "hub", 500), 36},
	} {
		there, back := c.RoundTrip(test.a, test.b), c.RoundTrip(test.b, test.a)
		if there != back || (there-duration(test.ms)).Abs() > time.Microsecond {
			t.Errorf("%+v to %+v: %v and back %v, want %v ms", test.a, test.b, there, back, test.ms)
		}
	}
}

func TestBuiltInCities(t *testing.T) {
	for name, want := range map[string][3]int{"near-demo": {12, 3, 3}, "far-town": {96, 9, 4}, "far-lanternfield": {1200, 40, 8}, "far-401": {401, 13, 8}, "near-0": {0, 3, 0}} {
		c := load(t, name)
		domains, largest := map[string]int{}, 0
		for _, n := range c.OfKind(member.Edge) {
			domains[n.Domain]++
			largest = max(largest, domains[n.Domain])
		}
		if got := [3]int{len(c.OfKind(member.Edge)), len(c.OfKind(member.Regional)), largest}; got != want {
			t.Errorf("%s: edges, regionals and largest domain are %v, want %v", name, got, want)
		}
		if again, err := Parse(c.TOML()); err != nil || !reflect.DeepEqual(again, c) {
			t.Errorf("%s does not survive its file: %v", name, err)
		}
	}
	if _, err := Load("far-village"); err == nil || !strings.Contains(err.Error(), "far-town") {
		t.Errorf("an unknown city gave %v", err)
	}
}

func TestNearestAgreesWithExhaustiveSearch(t *testing.T) {
	c := load(t, "far-lanternfield")
	cells, edges, random := c.Cells(), c.OfKind(member.Edge), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		near, spread := edges[random.IntN(len(edges))], random.ExpFloat64()/10
		lat, lon := near.Lat+random.NormFloat64()*spread, near.Lon+random.NormFloat64()*spread
		got := c.Nodes[cells.Nearest(lat, lon)]
		km := member.Kilometres(lat, lon, got.Lat, got.Lon)
		for _, e := range edges {
			if got.Kind != member.Edge || member.Kilometres(lat, lon, e.Lat, e.Lon) < km-1e-6 {
				t.Fatalf("at %v, %v: got %s, but %s is nearer", lat, lon, got.Name, e.Name)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(c.TOML()); err != nil || !reflect.DeepEqual(again, c) {
			t.Errorf("an accepted city does not survive its file: %v", err)
		}
	})
}
