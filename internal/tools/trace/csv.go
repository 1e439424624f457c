package trace

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// headerWithin is how many rows of titles and comments may come before the header.
const headerWithin = 50

// openCSV finds the separator and the row at which the file has the columns of a trace.
func openCSV(text []byte, chosen map[string]string) (*csv.Reader, layout, error) {
	for role := range chosen {
		if !slices.Contains(roles, role) {
			return nil, layout{}, fmt.Errorf("a trace has no %q column: use one of %s", role, strings.Join(roles, ", "))
		}
	}
	byNumber, headless := numbered(chosen)
	for _, separator := range ",;\t| " {
		open := func() *csv.Reader {
			reader := csv.NewReader(bytes.NewReader(text))
			reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
			return reader
		}
		reader := open()
		for range headerWithin {
			record, err := reader.Read()
			if err == io.EOF {
				break
			}
			if headless {
				if byNumber.hasNumbers(record) {
					return open(), byNumber, nil
				}
			} else if l, err := findColumns(record, chosen); err != errNoHeader {
				return reader, l, err
			}
		}
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	wanted := ""
	if len(chosen) > 0 {
		wanted = fmt.Sprintf(" and the columns %v", chosen)
	}
	return nil, layout{}, fmt.Errorf("found no header with a time, a latitude and a longitude in degrees%s; the file begins %.120q. If they have other names, give --trace-columns player=HEADER,time=HEADER,lat=HEADER,lon=HEADER, or the columns' numbers from 1", wanted, first)
}

func readCSV(text []byte, options Options, t *Trace) (rows []row, c clock, err error) {
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	reader, l, err := openCSV(text, options.Columns)
	if err != nil {
		return nil, c, err
	}
	ahead, _, _ := openCSV(text, options.Columns)
	if err := l.lookBeside(ahead, options.Columns); err != nil {
		return nil, c, err
	}
	c.order, c.unit = options.DateOrder, cmp.Or(strings.ToLower(options.TimeUnit), l.timeUnit())
	if name, _ := splitHeader(l.title("lat")); name == "y" {
		t.note("X and Y are taken for degrees of longitude and latitude")
		t.mayBeMetres = options.Columns["lat"] == ""
	}
	for _, a := range axes {
		if l.has(a.side) {
			t.note("the column %q gives the %s's hemisphere", l.title(a.side), a.name)
		}
	}
	if l.has("player") {
		t.note("players are told apart by the column %q", l.title("player"))
	} else {
		t.note("no column names a player, so the file is one player")
	}
	blanks := 0
	for {
		record, err := reader.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, c, err
		}
		line, _ := reader.FieldPos(0)
		r, err := l.row(record, line)
		switch {
		case err == nil:
			rows = append(rows, r)
			c.decimalComma = c.decimalComma || strings.Contains(l.cell(record, "lat"), ",")
		case strings.TrimSpace(strings.Join(record, "")) == "", strings.HasPrefix(record[0], "#"), slices.Equal(record, l.header):
		case err == errNoPosition:
			blanks++
		default:
			return nil, c, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if blanks > 0 {
		t.note("left out %d rows without a position", blanks)
	}
	return rows, c, nil
}

var errNoPosition = errors.New("no position")

// hasPosition is false of cells that are empty, NaN, n/a, or a unit.
func (l layout) hasPosition(record []string) bool {
	return strings.ContainsFunc(l.cell(record, "lat"), unicode.IsDigit) && strings.ContainsFunc(l.cell(record, "lon"), unicode.IsDigit)
}

// hasNumbers reports whether a record's position is two numbers, in whatever unit.
func (l layout) hasNumbers(record []string) bool {
	return !slices.ContainsFunc(axes, func(a axis) bool {
		number, _, _ := a.split(coordinate{text: l.cell(record, a.role)})
		return math.IsNaN(degrees(number))
	})
}

func (l layout) coordinate(record []string, a axis) coordinate {
	return coordinate{l.cell(record, a.role), cmp.Or(l.cell(record, a.side), l.hemispheres[a.role])}
}

func (l layout) row(record []string, line int) (r row, err error) {
	r = row{line: line, player: norm.NFC.String(l.cell(record, "player")), date: l.cell(record, "date"), time: l.cell(record, "time")}
	if !l.has("time") {
		r.date, r.time = "", r.date
	}
	switch {
	case !l.hasPosition(record):
		return r, errNoPosition
	case l.header != nil && len(record) > len(l.header) && strings.TrimSpace(strings.Join(record[len(l.header):], "")) != "":
		return r, fmt.Errorf("it has %d cells and the header has %d: put quotes round cells that hold the separator", len(record), len(l.header))
	case r.player == "" && l.has("player"):
		return r, errors.New("the player is missing")
	}
	for _, a := range axes {
		if side := l.cell(record, a.side); l.has(a.side) && a.sign(side) == 0 && strings.Trim(l.cell(record, a.role), "0.,") != "" {
			return r, fmt.Errorf("the column %q has %q, which is neither %s nor %s: if it holds no hemispheres, give --trace-columns %s=%s", l.title(a.side), side, a.positive, a.negative, a.side, noColumn)
		}
	}
	return r, r.setPosition(l.coordinate(record, latitude), l.coordinate(record, longitude))
}
