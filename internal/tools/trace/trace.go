// Package trace reads recorded movement from CSV and GPX files.
package trace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tagalong/internal/member"
)

const (
	maxFileBytes = 1 << 30
	// Two fixes of one player at one time can be this far apart, as clocks are coarse.
	sameTimeKm = 1
	maxSeconds = 100 * 365 * 24 * 3600
)

// Fix is a position at a time, in seconds from the first of its file.
type Fix struct{ Seconds, Lat, Lon float64 }

// Track is one player's fixes, in time order. It has at least one.
type Track struct {
	Player string
	Fixes  []Fix
}

// Trace is the movement of some players.
type Trace struct {
	Tracks []Track // by file, then by player
	// Notes say how each file was understood.
	Notes []string

	mayBeMetres bool // nothing says that the file's positions are degrees
}

// Options settle what a CSV file leaves open.
type Options struct {
	// Columns gives the header, or the number from 1, of the player, date, time, lat, lon, ns or ew column, or "none".
	Columns map[string]string
	// DateOrder is "dmy", "mdy" or "ymd", for dates such as 01/02/26.
	DateOrder string
	// TimeUnit is that of times which are numbers, such as "ms" or "hhmmss". It overrides the header's.
	TimeUnit string
}

// row is a fix as a file has it.
type row struct {
	line       int
	player     string
	date, time string
	Fix
}

// Load reads files. Each starts at time zero, so recordings of different days play together.
func Load(paths []string, options Options) (*Trace, error) {
	all := &Trace{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		t, err := Read(file, options)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all.Tracks = append(all.Tracks, t.Tracks...)
		for _, note := range t.Notes {
			all.Notes = append(all.Notes, filepath.Base(path)+": "+note)
		}
	}
	return all, nil
}

// Read reads one CSV or GPX file.
func Read(r io.Reader, options Options) (*Trace, error) {
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(r, maxFileBytes), unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	if err != nil {
		return nil, err
	}
	if n, _ := r.Read(make([]byte, 1)); n > 0 {
		return nil, fmt.Errorf("the file is over %d MiB", maxFileBytes>>20)
	}
	read := readCSV
	switch start := bytes.TrimSpace(text); {
	case bytes.HasPrefix(start, []byte("<")):
		read = readGPX
	case bytes.HasPrefix(start, []byte("PK\x03\x04")):
		return nil, errors.New("this is a zip archive or a spreadsheet: save the trace as CSV or GPX")
	}
	t := &Trace{}
	rows, clock, err := read(text, options, t)
	if err != nil {
		return nil, err
	}
	found := len(rows)
	// Receivers write 0, 0 while they have no fix.
	if rows = slices.DeleteFunc(rows, func(r row) bool { return r.Lat == 0 && r.Lon == 0 }); len(rows) < found {
		t.note("left out %d fixes at 0, 0", found-len(rows))
	}
	if len(rows) == 0 {
		return nil, errors.New("the file has no position with a time")
	}
	if err := clock.resolve(rows); err != nil {
		return nil, err
	}
	if err := t.assemble(rows); err != nil {
		return nil, err
	}
	if t.mayBeMetres && t.fasterThanAircraft() {
		return nil, errors.New("the columns X and Y seem to be metres, since as degrees they are faster than any aircraft: convert them, or give --trace-columns lat=Y,lon=X if they are degrees")
	}
	if clock.unit == "" && slices.ContainsFunc(rows, row.hasFraction) && t.fasterThanAircraft() {
		return nil, errors.New("the times seem to be hours or days, since as seconds the players are faster than any aircraft: give --trace-times h, d or s")
	}
	t.closeGaps()
	t.note("%d players, %d fixes, %v", len(t.Tracks), len(rows), t.Span().Round(time.Millisecond))
	return t, nil
}

func (t *Trace) note(format string, args ...any) {
	t.Notes = append(t.Notes, fmt.Sprintf(format, args...))
}

func (t *Trace) assemble(rows []row) error {
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(a.player, b.player), cmp.Compare(a.Seconds, b.Seconds), cmp.Compare(a.line, b.line))
	})
	for i, r := range rows {
		if !(r.Seconds <= maxSeconds) {
			return fmt.Errorf("line %d: the time %q is over a century after the file's first", r.line, r.time)
		}
		if i == 0 || r.player != rows[i-1].player {
			t.Tracks = append(t.Tracks, Track{Player: r.player})
		} else if before := rows[i-1]; before.Seconds == r.Seconds && member.Kilometres(before.Lat, before.Lon, r.Lat, r.Lon) > sameTimeKm {
			return fmt.Errorf("lines %d and %d put one player in two places at %q: if they are two players, name the column that tells them apart with --trace-columns player=HEADER", before.line, r.line, r.time)
		}
		track := &t.Tracks[len(t.Tracks)-1]
		track.Fixes = append(track.Fixes, r.Fix)
	}
	if still := slices.DeleteFunc(slices.Clone(t.Tracks), func(track Track) bool { return len(track.Fixes) > 1 }); len(still) > 0 {
		t.note("%d players, such as %q, have only one fix and stand still: check the spelling of their names", len(still), still[0].Player)
	}
	return nil
}

// Span is the time of the last fix.
func (t *Trace) Span() time.Duration {
	last := 0.0
	for _, track := range t.Tracks {
		last = max(last, track.Fixes[len(track.Fixes)-1].Seconds)
	}
	return time.Duration(last * float64(time.Second))
}

// Circle is a disc that holds all the fixes of some tracks.
func Circle(tracks ...Track) (lat, lon, radiusKm float64) {
	first := tracks[0].Fixes[0]
	south, north, west, east := first.Lat, first.Lat, 0.0, 0.0
	for _, track := range tracks {
		for _, fix := range track.Fixes {
			along := math.Remainder(fix.Lon-first.Lon, 360) // holds across the date line
			south, north, west, east = min(south, fix.Lat), max(north, fix.Lat), min(west, along), max(east, along)
		}
	}
	lat, lon = (south+north)/2, math.Remainder(first.Lon+(west+east)/2, 360)
	for _, track := range tracks {
		for _, fix := range track.Fixes {
			radiusKm = max(radiusKm, member.Kilometres(lat, lon, fix.Lat, fix.Lon))
		}
	}
	return lat, lon, radiusKm
}
