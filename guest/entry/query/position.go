package query

import (
	"bytes"
	"encoding/json"
	"strconv"
)

type position struct{ lat, lon float64 }

// positionOf reads the members lat and lon of a JSON object, in any case if it lacks those very names, as Go's untagged structs do.
// It may overlook faults in the other members.
func positionOf(value []byte) (position, bool) {
	if p, ok := skim(value); ok {
		return p, true
	}
	return decode(value)
}

func decode(value []byte) (position, bool) {
	// The library gives a member to the field of exactly its name, and otherwise to the first that differs only in case.
	var members struct {
		OtherLat json.RawMessage `json:"Lat"`
		OtherLon json.RawMessage `json:"Lon"`
		Lat      json.RawMessage `json:"lat"`
		Lon      json.RawMessage `json:"lon"`
	}
	if json.Unmarshal(value, &members) != nil {
		return position{}, false
	}
	lat, hasLat := coordinate(members.Lat, members.OtherLat)
	lon, hasLon := coordinate(members.Lon, members.OtherLon)
	return position{lat, lon}, hasLat && hasLon
}

func coordinate(exact, other json.RawMessage) (float64, bool) {
	if exact == nil {
		exact = other
	}
	n, err := strconv.ParseFloat(string(exact), 64)
	return n, err == nil
}

// skim reads the position of an object as an encoder writes it, and gives up at anything unusual.
func skim(text []byte) (p position, ok bool) {
	var hasLat, hasLon bool
	for at, depth := 0, 0; at < len(text); at++ {
		switch text[at] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case '"':
			from, escaped := at+1, false
			for at++; at < len(text) && text[at] != '"'; at++ {
				if text[at] == '\\' {
					at, escaped = at+1, true
				}
			}
			if at+1 >= len(text) || text[at+1] <= ' ' {
				return p, false
			}
			name, length := text[from:at], 0
			switch {
			case depth != 1 || text[at+1] != ':':
				continue
			case escaped:
				return p, false
			case len(name) != 3:
				continue
			case hasLat && bytes.EqualFold(name, []byte("lat")), hasLon && bytes.EqualFold(name, []byte("lon")):
				return p, false
			case bytes.EqualFold(name, []byte("lat")):
				p.lat, length = number(text[at+2:])
				hasLat = true
			case bytes.EqualFold(name, []byte("lon")):
				p.lon, length = number(text[at+2:])
				hasLon = true
			default:
				continue
			}
			if length == 0 {
				return p, false
			}
			at += 1 + length
		}
	}
	return p, hasLat && hasLon && text[0] == '{'
}

// number reads a number that ends a member. Its length is zero if there is none.
func number(text []byte) (n float64, length int) {
	for length < len(text) && (text[length]-'0' <= 9 || text[length] == '.' || text[length] == '-' || text[length] == 'e') {
		length++
	}
	n, err := strconv.ParseFloat(string(text[:length]), 64)
	if err != nil || length == len(text) || text[length] != ',' && text[length] != '}' {
		return 0, 0
	}
	return n, length
}
