package trace

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// headers lists the names of each column, in lower case and without punctuation. A name in an earlier string is preferred.
var headers = map[string][]string{
	"player": {
		"player playerid playername",
		"trip tripid track trackid trajectory trajectoryid trajid",
		"user userid uid username person personid rider riderid device deviceid vehicle vehicleid taxiid individuallocalidentifier",
		"id", "name",
	},
	"time": {"time timestamp datetime", "t ts seconds secs epoch unixtime gpstime timeutc utc recordedat"},
	"date": {"date day"},
	"lat":  {"lat latitude", "gpslat gpslatitude positionlat locationlat latitudens", "y"},
	"lon":  {"lon lng long longitude", "gpslon gpslongitude positionlong locationlong longitudeew", "x"},
	"ns":   {"ns nsindicator northsouth latns latref latituderef gpslatituderef latdir latdirection latitudedirection lathem lathemisphere latitudehemisphere"},
	"ew":   {"ew ewindicator eastwest lonew lonref longituderef gpslongituderef londir londirection longitudedirection lonhem lonhemisphere longitudehemisphere"},
}

// noColumn is what a user chooses for a role that no column has.
const noColumn = "none"

var roles = []string{"player", "date", "time", "lat", "lon", "ns", "ew"}

// unitSuffix matches the end of a header such as "time_ms" or "Latitude (deg)".
var unitSuffix = regexp.MustCompile(`(?:[ _-](ms|s|sec|seconds|hhmmss|utc|deg|degrees)|\s*[(\[]([^)\]]*)[)\]])$`)

// splitHeader gives a header's name as headers has it, and its unit.
func splitHeader(header string) (name, unit string) {
	name = strings.ToLower(strings.TrimSpace(header))
	if found := unitSuffix.FindStringSubmatch(name); found != nil {
		name, unit = strings.TrimSuffix(name, found[0]), found[1]+found[2]
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return r
		}
		return -1
	}, name), unit
}

// layout is where a file keeps each role's column.
type layout struct {
	header  []string
	columns map[string]int
	// hemispheres are those that the headers of lat and lon give, as in "Longitude (W)".
	hemispheres map[string]string
}

// numbered is the layout of a file whose columns are all chosen by number, from 1. It needs no header.
func numbered(chosen map[string]string) (layout, bool) {
	l := layout{columns: map[string]int{}}
	for role, column := range chosen {
		if column == noColumn {
			continue
		}
		n, err := strconv.Atoi(column)
		if l.columns[role] = n - 1; err != nil || n < 1 {
			return l, false
		}
	}
	return l, l.complete()
}

func (l layout) complete() bool {
	return l.has("lat") && l.has("lon") && (l.has("time") || l.has("date"))
}

func (l layout) title(role string) string { return l.titleAt(l.columns[role]) }

func (l layout) titleAt(column int) string {
	if column >= len(l.header) {
		return strconv.Itoa(column + 1)
	}
	return strings.TrimSpace(l.header[column])
}

var errNoHeader = errors.New("not the header")

func findColumns(header []string, chosen map[string]string) (layout, error) {
	l, ambiguous := layout{header: header, columns: map[string]int{}}, error(nil)
	for _, role := range roles {
		ranks := headers[role]
		want, named := chosen[role]
		if want == noColumn {
			continue
		} else if named {
			ranks = []string{want}
		}
		for _, rank := range ranks {
			var found []string
			for i, cell := range header {
				name, _ := splitHeader(cell)
				if named && strings.EqualFold(strings.TrimSpace(cell), want) || !named && slices.Contains(strings.Fields(rank), name) {
					found, l.columns[role] = append(found, cell), i
				}
			}
			if len(found) > 1 {
				ambiguous = fmt.Errorf("the %s could be in any of the columns %q: choose one with --trace-columns %s=HEADER", role, found, role)
			}
			if len(found) > 0 {
				break
			}
		}
		if named && !l.has(role) {
			return l, errNoHeader
		}
	}
	if !l.complete() {
		return l, errNoHeader
	}
	return l, ambiguous
}

func (l layout) has(role string) bool {
	_, ok := l.columns[role]
	return ok
}

func (l layout) cell(record []string, role string) string {
	if i, ok := l.columns[role]; ok && i < len(record) {
		return strings.TrimSpace(record[i])
	}
	return ""
}

// timeUnit is the unit that the time's header gives, by its name or after it.
func (l layout) timeUnit() string {
	if !l.has("time") {
		return ""
	}
	name, unit := splitHeader(l.title("time"))
	if unit == "" && (name == "seconds" || name == "secs") {
		return name
	}
	return strings.TrimSpace(unit)
}
