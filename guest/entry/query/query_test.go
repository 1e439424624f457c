package query

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tagalong/guest/entry"
)

func scanOf(entries []entry.Entry) Scan {
	return func(visit func([]byte, entry.Entry) bool) {
		for i, e := range entries {
			if !visit(binary.BigEndian.AppendUint16(nil, uint16(i)), e) {
				return
			}
		}
	}
}

// indexes gives a page's entries by their places in the scan, and checks their values.
func indexes(t *testing.T, page []byte, entries []entry.Entry) (found []int) {
	for rest := page[1:]; len(rest) > 0; {
		i, end := int(binary.BigEndian.Uint16(rest[8:])), 10+binary.LittleEndian.Uint32(rest[4:])
		if string(rest[10:end]) != string(entries[i].Bytes) {
			t.Fatalf("entry %d has the value %q", i, rest[10:end])
		}
		found, rest = append(found, i), rest[end:]
	}
	return found
}

func TestTopIsAStableSort(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		var entries []entry.Entry
		var want []int
		for i := range r.IntN(200) {
			n := []int64{r.Int64N(20) - 10, int64(r.Uint64()), math.MinInt64, math.MaxInt64, int64(i)}[r.IntN(5)]
			entries, want = append(entries, entry.OfCount(n, 0)), append(want, i)
		}
		limit := []int{r.IntN(61) - 30, math.MaxInt32, math.MinInt32}[r.IntN(5)/3*(1+r.IntN(2))]
		slices.SortStableFunc(want, func(a, b int) int {
			return cmp.Compare(0, limit) * cmp.Compare(entry.Binary(entries[a].Bytes), entry.Binary(entries[b].Bytes))
		})
		skip := r.IntN(2) * r.IntN(len(want)+5)
		want = want[min(skip, len(want)):]
		page, err := Top(scanOf(entries), skip, limit)
		if got, want := indexes(t, page, entries), want[:min(len(want), max(limit, -limit))]; err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: the top %d are %v, %v; want %v", seed, limit, got, err, want)
		}
	}
}

// metresBetween goes by the chord, where Near goes by the haversine.
func metresBetween(a, b position) float64 {
	point := func(p position) (x, y, z float64) {
		lat, lon := p.lat*radians, p.lon*radians
		return math.Cos(lat) * math.Cos(lon), math.Cos(lat) * math.Sin(lon), math.Sin(lat)
	}
	x, y, z := point(a)
	u, v, w := point(b)
	return 2 * 6_371_008.8 * math.Asin(math.Hypot(math.Hypot(x-u, y-v), z-w)/2)
}

func TestNearFindsTheNearestAnywhere(t *testing.T) {
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		centre := []position{{52.5, 13.4}, {-17, 180}, {89.999, 0}, {0, 0}}[seed%4]
		var entries []entry.Entry
		var metres []float64
		var want []int
		for i := range r.IntN(100) {
			p := position{min(centre.lat+r.NormFloat64()/500, 90), math.Remainder(centre.lon+r.NormFloat64()/500/math.Cos(centre.lat*radians), 360)}
			entries = append(entries, entry.Entry{Bytes: fmt.Appendf(nil, `{"pet":{"lat":1,"lon":2},"lon":%v,"lat":%v,"says":"\"lat\":3"}`, p.lon, p.lat)})
			if metres = append(metres, math.Round(1000*metresBetween(centre, p))/1000); metres[i] <= 200 {
				want = append(want, i)
			}
		}
		slices.SortStableFunc(want, func(a, b int) int { return cmp.Compare(metres[a], metres[b]) })
		limit := r.IntN(50)
		page, err := Near(scanOf(entries), Circle{int64(math.Round(centre.lat * 1e9)), int64(math.Round(centre.lon * 1e9)), 200_000}, limit)
		if got, want := indexes(t, page, entries), want[:min(len(want), limit)]; err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: found %v, %v; want %v", seed, got, err, want)
		}
	}
}

func TestBadInputIsNamed(t *testing.T) {
	for _, value := range []string{`{"latitude":1,"longitude":2}`, `{"lat":"1","lon":2}`, `{"lat":1,"lon":null}`, `[{"lat":1,"lon":2}]`, `7`, ``} {
		if _, err := Near(scanOf([]entry.Entry{{Bytes: []byte(value)}}), Circle{}, 1); err == nil || !strings.Contains(err.Error(), `"lat" and "lon"`) {
			t.Errorf("%s gave %v", value, err)
		}
	}
	for _, circle := range []Circle{{Lat: 91e9}, {Radius: -1}} {
		if _, err := Near(scanOf(nil), circle, 1); err == nil {
			t.Errorf("%+v was taken for a circle", circle)
		}
	}
	if _, err := Top(scanOf([]entry.Entry{{Bytes: []byte("lantern")}}), 0, 1); err == nil {
		t.Error("text was ranked")
	}
}

func FuzzPositionsAreReadAsEncodingJSONDoes(f *testing.F) {
	for _, seed := range []string{
		`{"lat":1.5,"lon":-2e-3}`, `{"Lat":1,"LON":2,"lat":3}`, `{"lat":1,"lon":2,"l\u0061t":3}`, `{ "lat" : 1, "lon": 2E+1 }`, `{"lat":1,"lon":2,"lat" :3}`,
		`{"a":["lat",{"lon":1}],"b":"\\","lat":1,"lon":2}`, `{"lat":1,"lon":2,"lon":null}`, `{"lat":1e999,"lon":0}`, `{"lat":`, `"`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		got, ok := positionOf(text)
		if want, has, plain := positionByMap(text); plain && (ok != has || has && got != want) {
			t.Errorf("%s gave %v, %v", text, got, ok)
		}
	})
}

func TestOtherSpellingsOfAPositionCountOnlyAlone(t *testing.T) {
	for _, text := range []string{
		`{"lat":1,"lon":2,"Lat":9}`, `{"LAT":9,"lat":1,"lon":2,"LON":9}`, `{"lat":1,"lon":2,"Lat":"x"}`, `{"lat":1, "lon":2, "lAt" :9}`,
		`{"Lat":1,"Lon":2}`, `{"LAT":1, "lon" :2}`,
	} {
		if got, ok := positionOf([]byte(text)); !ok || got != (position{1, 2}) {
			t.Errorf("%s gave %v, %v", text, got, ok)
		}
	}
}

// positionByMap reads a position by other means. It isn't plain if the text is no JSON, or has only several other spellings of a name.
func positionByMap(text []byte) (p position, has, plain bool) {
	var members map[string]json.RawMessage
	if json.Unmarshal(text, &members) != nil {
		return p, false, json.Valid(text)
	}
	has = true
	for name, into := range map[string]*float64{"lat": &p.lat, "lon": &p.lon} {
		found, exact := members[name]
		for other, value := range members {
			if !exact && strings.EqualFold(other, name) {
				if found != nil {
					return p, false, false
				}
				found = value
			}
		}
		has = has && string(found) != "null" && json.Unmarshal(found, into) == nil
	}
	return p, has, true
}
