package trace

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

// loggers have a walk of two minutes across 10:00, from 34°36' S, 58°24' W.
var loggers = map[string]string{
	"hemisphere columns":  rows("DATE,TIME,LATITUDE,N/S,LONGITUDE,E/W", "2027/01/05,09:59:00,34.6,S,58.4,W", "2027/01/05,10:01:00,34.601,S,58.4,W"),
	"by their place":      rows("time,lat,dir,lon,dir", "0,34.6,south,58.4,west", "120,34.601,South,58.4,West"),
	"by their names":      rows("GPSLatitudeRef,lon_ref,time,lat,lon", "S,W,0,34.6,58.4", "S,W,120,34.601,58.4"),
	"and signs":           rows("time,lat,hemisphere,lon,hemisphere", "0,-34.6,S,-58.4,W", "120,-34.601,S,-58.4,W"),
	"in the header":       rows("time,Latitude (°S),Longitude (deg W)", "0,34.6,58.4", "120,34.601,58.4"),
	"before the degrees":  rows("time,lat (WGS84),lon (DD.DDDD)", "0,S34.6,w 58.4", "120,S34.601,w 58.4"),
	"after the degrees":   rows("time,LATITUDE N/S,LONGITUDE E/W", "0,34.600000S,058.400000W", "120,34.601000S,058.400000W"),
	"a heading":           rows("time,lat,lon,heading", "0,-34.6,-58.4,S", "120,-34.601,-58.4,N"),
	"minutes":             rows("time,lat,lon", "0,34°36'S,58°24.0'W", "120,34°36.06'S,58 24 W"),
	"seconds":             rows("time;lat;lon", `0;"34°36'00""S";58°24′0″W`, "120;34° 36' 3,6'' S;-58 24 0"),
	"NMEA":                rows("date,time,lat,ns,lon,ew", "050127,095900.00,3436.0000,S,05824.0000,W", "050127,100100.00,3436.0600,S,05824.0000,W"),
	"HHMMSS":              rows("DATE,TIME,LATITUDE,LONGITUDE", "270105,095900,-34.6,-58.4", "270105,100100,-34.601,-58.4"),
	"HHMMSS without date": rows("utc,lat,lon", "095900,-34.6,-58.4", "100100,-34.601,-58.4"),
	"HHMMSS without zero": rows("time (hhmmss),lat,lon", "95900,-34.6,-58.4", "100100,-34.601,-58.4"),
	"past midnight":       rows("date,time,lat,lon", "20270105,235900,-34.6,-58.4", "20270106,000100,-34.601,-58.4"),
	"past New Year":       rows("date,time,lat,lon", "31122026,23.59.00,-34.6,-58.4", "01012027,00.01.00,-34.601,-58.4"),
	"a date and seconds":  rows("date,time,lat,lon", "2027-01-05,0,-34.6,-58.4", "2027-01-06,120,-34.601,-58.4"),
	"seconds by name":     rows("seconds,lat,lon", "120000,-34.6,-58.4", "120120,-34.601,-58.4"),
	"Unix ms, called s":   rows("time_s,lat,lon", "1799143140000,-34.6,-58.4", "1799143260000,-34.601,-58.4"),
	"Unix microseconds":   rows("time,lat,lon", "1799143140000000,-34.6,-58.4", "1799143260000000,-34.601,-58.4"),
}

func wantTheWalk(t *testing.T, name, text string, options Options) {
	t.Helper()
	got, err := Read(strings.NewReader(text), options)
	if err != nil {
		t.Errorf("%s: %v", name, err)
		return
	}
	for i, want := range []Fix{{0, -34.6, -58.4}, {120, -34.601, -58.4}} {
		if fix := got.Tracks[0].Fixes[i]; math.Abs(fix.Seconds-want.Seconds)+math.Abs(fix.Lat-want.Lat)+math.Abs(fix.Lon-want.Lon) > 1e-9 {
			t.Errorf("%s: got %v, want %v", name, fix, want)
		}
	}
}

func TestEveryLoggerGivesTheSameWalk(t *testing.T) {
	for name, text := range loggers {
		wantTheWalk(t, name, text, Options{})
	}
}

func TestADoubtfulColumnIsRefusedUntilAnOptionSettlesIt(t *testing.T) {
	for _, test := range []struct {
		text, cause string
		settled     Options
	}{
		{rows("time,lat,lon,a,b", "0,34.6,58.4,S,W", "120,34.601,58.4,S,W"), `"a" could hold the latitude's hemisphere`, Options{Columns: map[string]string{"ns": "a", "ew": "b"}}},
		{rows("time,lat,lon,a,b", "0,-34.6,-58.4,S,E", "120,-34.601,-58.4,N,E"), "ns=none", Options{Columns: map[string]string{"ns": "none"}}},
		{rows("time,lat,N/S,lon,E/O", "0,34.6,S,-58.4,O", "120,34.601,S,-58.4,O"), `"E/O" holds O`, Options{Columns: map[string]string{"ew": "none"}}},
		{rows("time,lat,lon,hemisphere", "0,-34.6,-58.4,SW", "120,-34.601,-58.4,SW"), `"hemisphere" is not understood`, Options{Columns: map[string]string{"ns": "none"}}},
		{rows("date,time,lat,lon", "50127,95900,-34.6,-58.4", "50127,100100,-34.601,-58.4"), "--trace-times", Options{TimeUnit: "HHMMSS"}},
		{rows("time,lat,lon", "120000,-34.6,-58.4", "120120,-34.601,-58.4"), "--trace-times", Options{TimeUnit: "s"}},
		{rows("time,lat,lon", "0959,-34.6,-58.4", "1001,-34.601,-58.4"), "with colons", Options{}},
		{rows("date,time,lat,lon", "270105,235900,-34.6,-58.4", "270106,000100,-34.601,-58.4"), "--trace-dates", Options{DateOrder: "ymd"}},
		{rows("time,lat,lon", "27/01/05 23:59:00,-34.6,-58.4", "27/01/06 00:01:00,-34.601,-58.4"), "--trace-dates", Options{DateOrder: "ymd"}},
		{rows("time,lat,lon", "800000000000,-34.6,-58.4", "800000120000,-34.601,-58.4"), "no Unix time", Options{TimeUnit: "ms"}},
		{"1,095900,3436.000,S,05824.000,W\n1,100100,3436.060,S,05824.000,W\n", "no header", Options{Columns: map[string]string{"time": "2", "lat": "3", "lon": "5"}}},
	} {
		if _, err := Read(strings.NewReader(test.text), Options{}); err == nil || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%q: got %v, want %q", test.text, err, test.cause)
		}
		if test.cause != "with colons" {
			wantTheWalk(t, test.text, test.text, test.settled)
		}
	}
}

func TestAColumnThatCannotBeReadRightlyIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"time,lat,ns,lon,ew\n0,-34.6,N,58.4,W":                       "disagrees",
		"time,lat,lon\n0,-34.6N,58.4":                                "disagrees",
		"time,lat,ns,lon,ew\n0,58.4,W,34.6,S":                        "neither north nor south",
		"time,lat,ns,lon,ew\n0,34.6,,58.4,W":                         `"ns" has ""`,
		"time,lat,lon\n0,3436.000,5824.000":                          "DDMM",
		"time,lat,lon\n0,0012.345,00030.500":                         "DDMM",
		"time,lat,lon\n0,151.2,-33.9":                                "swapped",
		"time,lat (rad),lon (rad)\n0,0.9,0.2":                        "not in degrees",
		"time,x (m),y (m)\n0,3,4":                                    "not in degrees",
		"time,x,y\n0,3,4\n5,8,6":                                     "metres",
		"time,lat_deg,lat_min,lon_deg,lon_min\n0,34,36,58,24":        "parts of the latitude",
		"hour,minute,seconds,lat,lon\n9,59,30,1,1":                   "parts of the time",
		"date,time,half,lat,lon\n2027-01-05,12:59:00,PM,1,1":         "AM or PM",
		"date,time,lat,lon\n2027-01-05,86390,1,1\n2027-01-06,10,1,1": "starts again",
		"time (hhmmss),lat,lon\n95970,1,1":                           "not HHMMSS",
		times("0.416", "0.417"):                                      "hours or days",
		times("10.01.30", "10.02.00"):                                "date or a time of day",
		times("95900000", "100100000"):                               "time of day",
		times("639000000000000000", "639000001200000000"):            "no Unix time",
		times("270105095900", "270105100100"):                        "no Unix time",
		times("1.79914E+12", "1.79914E+12"):                          "last digits",
	} {
		if _, err := Read(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestATraceThatMissesItsCityByOrderOrSignIsRefused(t *testing.T) {
	inCity := func(lat, lon float64) bool { return lat == -34 && lon == -58 }
	for first, want := range map[Fix]string{
		{0, -34, -58}: "<nil>", {0, 52, 13}: "<nil>", {0, -58, -34}: "swapped", {0, 34, -58}: "north and south", {0, -34, 58}: "east and west", {0, 34, 58}: "opposite",
	} {
		trace := Trace{Tracks: []Track{{Fixes: []Fix{first}}}}
		if got := fmt.Sprint(trace.CheckAgainst(inCity)); !strings.Contains(got, want) {
			t.Errorf("%v: got %s, want %s", first, got, want)
		}
	}
}
