package trace

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// axis is the latitude or the longitude.
type axis struct {
	name               string
	role, side         string // of its column, and of its hemisphere's
	positive, negative string
	limit              float64
	nmea               *regexp.Regexp // degrees and minutes, run together
}

var (
	latitude  = axis{"latitude", "lat", "ns", "north", "south", 90, regexp.MustCompile(`^(\d\d)([0-5]\d\.\d+)$`)}
	longitude = axis{"longitude", "lon", "ew", "east", "west", 180, regexp.MustCompile(`^(\d\d\d)([0-5]\d\.\d+)$`)}
	axes      = []axis{latitude, longitude}

	plainNumber    = strings.NewReplacer(",", ".", "−", "-")
	decimalDegrees = regexp.MustCompile(`^((?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?) ?°?$`)
	sexagesimal    = regexp.MustCompile(`^(\d+)(?:° ?| )(?:([0-5]?\d(?:\.\d+)?)['′]?|([0-5]?\d)(?:['′] ?| )([0-5]?\d(?:\.\d+)?)(?:["″]|'')?)$`)
	runTogether    = regexp.MustCompile(`^\d{2,3}[0-5]\d\.\d+$`)
)

// sign reads a hemisphere's name or letter. It is zero for any other text.
func (a axis) sign(text string) float64 {
	for name, sign := range map[string]float64{a.positive: 1, a.negative: -1} {
		if strings.EqualFold(text, name) || strings.EqualFold(text, name[:1]) {
			return sign
		}
	}
	return 0
}

// coordinate is a latitude or a longitude as a file has it. Hemisphere is what another column, or the header, says of it.
type coordinate struct{ text, hemisphere string }

// split parts the number from its sign, which is zero if nothing gives one.
func (a axis) split(c coordinate) (number string, sign float64, _ error) {
	text := strings.TrimSpace(c.text)
	if strings.ContainsAny(text, ",−") {
		text = plainNumber.Replace(text)
	}
	number = strings.TrimFunc(text, unicode.IsLetter)
	before, after, _ := strings.Cut(text, number)
	number, minus := strings.CutPrefix(strings.TrimSpace(number), "-")
	if minus {
		sign = -1
	}
	for _, side := range []string{before, after, c.hemisphere} {
		if side == "" {
			continue
		}
		said := a.sign(side)
		if said == 0 {
			return "", 0, fmt.Errorf("the %s %q is not a number of degrees: %q is neither %s nor %s", a.name, c.text, side, a.positive, a.negative)
		}
		if sign == -said {
			return "", 0, fmt.Errorf("the %s %q disagrees with its hemisphere %q", a.name, c.text, side)
		}
		sign = said
	}
	return strings.TrimPrefix(number, "+"), sign, nil
}

func (r *row) setPosition(lat, lon coordinate) error {
	latNumber, north, latErr := latitude.split(lat)
	lonNumber, east, lonErr := longitude.split(lon)
	if err := cmp.Or(latErr, lonErr); err != nil {
		return err
	}
	// Only a receiver's own form is taken for degrees and minutes: both at full width, and with their hemispheres.
	if north != 0 && east != 0 && latitude.nmea.MatchString(latNumber) && longitude.nmea.MatchString(lonNumber) {
		latNumber, lonNumber = latitude.nmea.ReplaceAllString(latNumber, "$1 $2"), longitude.nmea.ReplaceAllString(lonNumber, "$1 $2")
	}
	r.Lat, r.Lon = cmp.Or(north, 1)*degrees(latNumber), cmp.Or(east, 1)*degrees(lonNumber)
	if math.Abs(r.Lat) > latitude.limit && math.Abs(r.Lat) <= longitude.limit && math.Abs(r.Lon) <= latitude.limit {
		return fmt.Errorf("%w: if the columns are swapped, give --trace-columns lat=HEADER,lon=HEADER", latitude.check(r.Lat, lat.text, ""))
	}
	return cmp.Or(latitude.check(r.Lat, lat.text, latNumber), longitude.check(r.Lon, lon.text, lonNumber))
}

// degrees reads a number without a sign, or gives NaN.
func degrees(number string) (value float64) {
	if parts := decimalDegrees.FindStringSubmatch(number); parts != nil {
		value, _ = strconv.ParseFloat(parts[1], 64) // which is infinite if it is out of range
		return value
	}
	parts := sexagesimal.FindStringSubmatch(number)
	if parts == nil {
		return math.NaN()
	}
	for i, inADegree := range []float64{1, 60, 60, 3600} {
		part, _ := strconv.ParseFloat(parts[1+i], 64) // zero if it is absent
		value += part / inADegree
	}
	return value
}

func (a axis) check(value float64, text, number string) error {
	switch {
	case strings.Index(number, ".") > 3 && runTogether.MatchString(number):
		return fmt.Errorf("the %s %q is not a number of degrees. Degrees and minutes are read only as DDMM.MM and DDDMM.MM, with their leading zeros and their hemispheres", a.name, text)
	case !(math.Abs(value) <= a.limit):
		return fmt.Errorf("the %s %q is not a number of degrees from -%g to %g", a.name, text, a.limit, a.limit)
	}
	return nil
}

// What may stand in the unit of a latitude's or a longitude's header.
var (
	degreeWords  = strings.Fields("d dd deg degs degree degrees dec decimal in signed gps wgs epsg")
	digitPattern = regexp.MustCompile(`d+\.d+|d+mm\.m+`)
)

// hemisphereIn gives the hemisphere that a header's unit names, if that is the negative one, and refuses any unit but degrees.
func (a axis) hemisphereIn(header string) (hemisphere string, _ error) {
	_, unit := splitHeader(header)
	words := strings.FieldsFunc(digitPattern.ReplaceAllString(unit, ""), func(r rune) bool { return !unicode.IsLetter(r) })
	for _, word := range words {
		if a.sign(word) == 0 && !slices.Contains(degreeWords, word) {
			return "", fmt.Errorf("the column %q is in %q, not in degrees: convert it, or call its unit deg if it is", header, unit)
		}
		if a.sign(word) < 0 && !slices.ContainsFunc(words, func(other string) bool { return a.sign(other) > 0 }) {
			hemisphere = word
		}
	}
	return hemisphere, nil
}
