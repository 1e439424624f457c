package trace

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// readGPX takes each track for a player. Waypoints and routes are plans, not movement.
func readGPX(text []byte, _ Options, t *Trace) (rows []row, c clock, err error) {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	// The text is decoded already, and all that is read of it is ASCII.
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	tracks, untimed := 0, 0
	for {
		token, err := decoder.Token()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, c, err
		}
		switch element, _ := token.(xml.StartElement); element.Name.Local {
		case "trk":
			tracks++
		case "trkpt":
			var point struct {
				Lat  string `xml:"lat,attr"`
				Lon  string `xml:"lon,attr"`
				Time string `xml:"time"`
			}
			line, _ := decoder.InputPos()
			if err := decoder.DecodeElement(&point, &element); err != nil {
				return nil, c, err
			}
			r := row{line: line, player: fmt.Sprint("track ", tracks), time: strings.TrimSpace(point.Time)}
			if err := r.setPosition(coordinate{text: point.Lat}, coordinate{text: point.Lon}); err != nil {
				return nil, c, fmt.Errorf("line %d: %w", line, err)
			}
			if r.time == "" {
				untimed++
			} else {
				rows = append(rows, r)
			}
		}
	}
	if len(rows) == 0 {
		return nil, c, errors.New("no GPX track point (trkpt) has a time: routes and waypoints can't be replayed")
	}
	if untimed > 0 {
		t.note("left out %d points without a time", untimed)
	}
	return rows, c, nil
}
