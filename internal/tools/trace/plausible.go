package trace

import (
	"fmt"
	"math"

	"tagalong/internal/member"
)

// hasFraction reports whether a row's time is a number, and no whole one.
func (r row) hasFraction() bool {
	return r.Seconds != math.Trunc(r.Seconds) && number.MatchString(r.time)
}

// fasterThanAircraft reports whether most of the trace's movements are.
func (t *Trace) fasterThanAircraft() bool {
	const kmPerSecond = 1
	votes := 0
	for _, track := range t.Tracks {
		for i, to := range track.Fixes[1:] {
			from := track.Fixes[i]
			if km := member.Kilometres(from.Lat, from.Lon, to.Lat, to.Lon); km > kmPerSecond*(to.Seconds-from.Seconds) {
				votes++
			} else if km > 0 {
				votes--
			}
		}
	}
	return votes > 0
}

// CheckAgainst refuses a trace that misses a city only by the order or the signs of its coordinates. Nothing in its file could show that.
func (t *Trace) CheckAgainst(inCity func(lat, lon float64) bool) error {
	for _, reading := range []struct {
		fault string
		mend  func(lat, lon float64) (float64, float64)
	}{
		{"", func(lat, lon float64) (float64, float64) { return lat, lon }},
		{"were swapped: give --trace-columns lat=HEADER,lon=HEADER", func(lat, lon float64) (float64, float64) { return lon, lat }},
		{"were in the other of north and south: mend its signs", func(lat, lon float64) (float64, float64) { return -lat, lon }},
		{"were in the other of east and west: mend its signs", func(lat, lon float64) (float64, float64) { return lat, -lon }},
		{"were in the opposite hemispheres: mend its signs", func(lat, lon float64) (float64, float64) { return -lat, -lon }},
	} {
		for _, track := range t.Tracks {
			if !inCity(reading.mend(track.Fixes[0].Lat, track.Fixes[0].Lon)) {
				continue
			}
			if reading.fault == "" {
				return nil
			}
			return fmt.Errorf("the trace lies outside the city, and would begin within it if its latitude and longitude %s", reading.fault)
		}
	}
	return nil
}
