package trace

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const clean = "player,time,lat,lon\nana,0,52.5,-13.25\nana,90.5,52.75,-13.5\n"

func rows(header, first, second string) string { return header + "\n" + first + "\n" + second + "\n" }

func times(first, second string) string {
	return rows("player,time,lat,lon", "ana,"+first+",52.5,-13.25", "ana,"+second+",52.75,-13.5")
}

func spellings() map[string]string {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	return map[string]string{
		"clean":               clean,
		"Windows":             "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"old Mac":             strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":              wide,
		"tabs":                strings.ReplaceAll(clean, ",", "\t"),
		"spaces":              strings.ReplaceAll(clean, ",", ", "),
		"German":              "sep=;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(clean),
		"title and gaps":      "Rides of \"Ana\"\n\n" + clean + ",,,\n# the end\nana,95,,\nana,99,0,0\n",
		"other names":         rows(`Longitude (deg),id,"Trip ID",Latitude,timestamp`, "-13.5,2,ana,52.75,90.5", "-13.25,1,ana,52.5,0"),
		"X and Y":             rows("X,Y,time", "-13.25,52.5,0", "-13.5,52.75,90.5"),
		"units and no fix":    strings.Replace(clean, "\n", "\n,s,deg,deg\nana,1,NaN,NaN\nana,2,n/a,3\nana,3,,3\n", 1),
		"hemispheres":         rows("player,time,lat,lon", "ana,0,52.5°N,13.25 W", "ana,90.5,52.75N,−13.5"),
		"date and time":       rows("date,time,lat,lon", "2026-01-26,23:59:00,52.5,-13.25", "2026-01-27,00:00:30.5,52.75,-13.5"),
		"unit in the header":  rows("time_ms,lat,lon", "0,52.5,-13.25", "90500,52.75,-13.5"),
		"RFC 3339 with zones": times("2026-01-26T15:00:00Z", "2026-01-26T16:01:30.5+01:00"),
		"before 1970":         times("1964-01-12 00:00:00", "1964-01-12 00:01:30.500000000"),
		"Unix milliseconds":   times("1769443022000", "1769443112500"),
		"time of day":         times("25:00:00", "25:01:30.5"),
		"day first":           times("26.01.2026 15:00:00", "26.01.2026 15:01:30.5"),
		"month first":         times("1/26/2026 3:00:00 PM", "1/26/2026 15:01:30.5"),
		"either first":        times("01/02/2026 15:00:00", "01/02/2026 15:01:30.5"),
		"GPX": `<?xml version="1.0" encoding="ISO-8859-1"?><gpx xmlns="http://www.topografix.com/GPX/1/0"><wpt lat="1" lon="1"/><trk/><trk>
			<trkseg><trkpt lat="52.5" lon="-13.25"><time>2026-01-26T15:00:00Z</time></trkpt><trkpt lat="3" lon="3"/></trkseg>
			<trkseg><trkpt lon="-13.5" lat="52.75"><ele>4</ele><time> 2026-01-26T15:01:30.5Z </time></trkpt></trkseg></trk></gpx>`,
	}
}

func TestEverySpellingGivesTheSameTrack(t *testing.T) {
	want := []Fix{{0, 52.5, -13.25}, {90.5, 52.75, -13.5}}
	for name, text := range spellings() {
		if got, err := Read(strings.NewReader(text), Options{}); err != nil || len(got.Tracks) != 1 || !reflect.DeepEqual(got.Tracks[0].Fixes, want) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

func TestBadAndAmbiguousFilesNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                 "no header",
		"timestamp,x,y\n0,4000,2\n":        "of degrees",
		"time,lat,lon\n":                   "no position",
		"time,lat,Latitude,lon\n":          "--trace-columns lat=",
		clean + "ana,5,91,0":               `line 4: the latitude "91"`,
		clean + "ana,5,1,1e999":            "longitude",
		clean + "ana,5,52,5,13,25":         "6 cells",
		clean + ",5,1,1":                   "player is missing",
		clean + "ana,0,10,10":              "two places",
		clean + "\"ana,5,1,1":              "line 4",
		times("0", "soon"):                 `line 3: the time "soon"`,
		times("0", "1e300"):                "century",
		times("0", `"1,234"`):              "thousands",
		times("46048.5", "46048.501"):      "spreadsheet",
		times("0", "2026-01-26T15:00:00Z"): "is a number",
		times("2026-01-26 15:00:00", "2026-01-26T15:00:09Z"):   "time zone",
		times("01/02/2026 23:59:00", "02/02/2026 00:01:00"):    "--trace-dates",
		`<gpx><rte><rtept lat="1" lon="1"/></rte></gpx>`:       "routes",
		`<gpx><trk><trkseg><trkpt lat="1" lon="1"><time>2026-`: "syntax",
	} {
		if _, err := Read(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestOptionsSettleDoubts(t *testing.T) {
	text := rows("who,trip,when,lat,lon", "ana,1,01/02/2026 23:59:00,1,1", "ana,2,02/02/2026 00:01:00,1,1")
	got, err := Read(strings.NewReader(text), Options{Columns: map[string]string{"player": "Who", "time": "when"}, DateOrder: "dmy"})
	if err != nil || len(got.Tracks) != 1 || got.Span().Seconds() != 120 {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestColumnsMayBeGivenByNumber(t *testing.T) {
	const text = "7;2008-02-02 15:36:08;116,5;39,9\n7;2008-02-02 15:46:08;116,6;39,8\n"
	for _, header := range []string{"", "taxi;when;a;b\n"} {
		got, err := Read(strings.NewReader(header+text), Options{Columns: map[string]string{"time": "2", "lon": "3", "lat": "4"}})
		if want := []Fix{{0, 39.9, 116.5}, {600, 39.8, 116.6}}; err != nil || !reflect.DeepEqual(got.Tracks[0].Fixes, want) {
			t.Errorf("%+v, %v", got, err)
		}
	}
}

func TestTimeWithNoRecordingIsLeftOut(t *testing.T) {
	for text, want := range map[string]float64{
		"a,0,1,1\na,600,1,1\nb,300,1,1\nb,900,1,1":         900,
		"a,0,1,1\na,600,1,1\nb,9000000,1,1\nb,9000700,1,1": 700,
		"a,0,1,1\na,600,1,1\na,9000000,1,1\na,9000700,1,1": 1900,
	} {
		if got, err := Read(strings.NewReader("player,time,lat,lon\n"+text), Options{}); err != nil || got.Span().Seconds() != want {
			t.Errorf("%q: %+v, %v", text, got, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, text := range spellings() {
		f.Add(text)
	}
	for _, text := range loggers {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := Read(strings.NewReader(text), Options{})
		if err != nil {
			return
		}
		for _, track := range got.Tracks {
			last := 0.0
			if slices.ContainsFunc(track.Fixes, func(f Fix) bool {
				sound := f.Seconds >= last && math.Abs(f.Lat) <= 90 && math.Abs(f.Lon) <= 180
				last = f.Seconds
				return !sound
			}) {
				t.Errorf("unsound track %+v", track)
			}
		}
		if _, _, radius := Circle(got.Tracks...); !(radius >= 0) || got.Span() < 0 {
			t.Errorf("radius %v, span %v", radius, got.Span())
		}
	})
}
