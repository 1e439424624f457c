package trace

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/araddon/dateparse"

	"tagalong/internal/member"
)

var (
	number       = regexp.MustCompile(`^[-+]?(\d+[.,]?\d*|\.\d+)([eE][-+]?\d+)?$`)
	thousands    = regexp.MustCompile(`^[1-9]\d{0,2}([.,])\d{3}$`)
	compactDate  = regexp.MustCompile(`^(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d(\d{6})?$`)
	roundedOff   = regexp.MustCompile(`^\d[.,]\d{1,5}[eE]\+(09|1\d)$`)
	timeOfDay    = regexp.MustCompile(`^\d+:\d\d`)
	elapsed      = regexp.MustCompile(`^(\d+):([0-5]\d):([0-5]\d(?:[.,]\d+)?)$`)
	utcOffset    = regexp.MustCompile(`:\d\d.*[-+]\d\d`)
	yearLastDate = regexp.MustCompile(`^(\d\d?)[-/.](\d\d?)[-/.](\d{4}|\d\d)\b,?`)
)

// clock reads a file's times. They are read together, because one often shows how another is meant.
type clock struct {
	order        string // of day and month
	unit         string // from the header
	decimalComma bool   // the file's coordinates have one
}

// instant is a time and how it was written. The times of one file must be of one kind.
type instant struct {
	whole, part float64 // seconds, in two parts so that a date keeps its fraction
	kind        string
}

const plainSeconds, hoursMinutesSeconds = "a number", "a time of day"

// unixEra is less than any Unix time that a trace may have, and more than any other count of seconds.
const unixEra = 1e8

// units are what a header may call them. Seconds are left to perSecond, since Unix times of any unit go by that name.
var units = map[time.Duration]string{
	time.Nanosecond: "ns nsec nanos nanosecond nanoseconds", time.Microsecond: "us µs μs usec micros microsecond microseconds",
	time.Millisecond: "ms msec msecs millis millisecond milliseconds",
	time.Minute:      "m min mins minute minutes", time.Hour: "h hr hrs hour hours", 24 * time.Hour: "d day days",
}

// resolve sets each row's Seconds.
func (c clock) resolve(rows []row) error {
	if !slices.Contains([]string{"", "dmy", "mdy", "ymd"}, c.order) {
		return fmt.Errorf("the order of a date is dmy, mdy or ymd, not %q", c.order)
	}
	if err := c.spellOut(rows); err != nil {
		return err
	}
	seconds, err := c.readAll(rows, cmp.Or(c.order, "dmy"))
	if dated := slices.IndexFunc(rows, func(r row) bool { return yearLastDate.MatchString(r.time) }); c.order == "" && dated >= 0 {
		// Only the time between fixes matters, so the order is in doubt only if it changes that.
		// A year of two digits seldom comes first, and is suspected only if that brings the fixes closer.
		for _, order := range []string{"mdy", "ymd"} {
			other, otherErr := c.readAll(rows, order)
			switch {
			case otherErr != nil:
			case err != nil:
				seconds, err = other, nil
			case order == "mdy" && !slices.Equal(seconds, other), slices.Max(other) < slices.Max(seconds):
				return fmt.Errorf("line %d: %q could have the day, the month or the year first: give --trace-dates dmy, mdy or ymd", rows[dated].line, rows[dated].time)
			}
		}
	}
	for i, s := range seconds {
		rows[i].Seconds = s
	}
	return err
}

func (c clock) readAll(rows []row, order string) ([]float64, error) {
	instants := make([]instant, len(rows))
	for i, r := range rows {
		var err error
		if instants[i], err = c.read(r.time, order); err != nil {
			return nil, fmt.Errorf("line %d: %w", r.line, err)
		}
		if kind := instants[i].kind; kind != instants[0].kind {
			return nil, fmt.Errorf("line %d: the time %q is %s, but that of line %d is %s", r.line, r.time, kind, rows[0].line, instants[0].kind)
		}
	}
	first := slices.MinFunc(instants, func(a, b instant) int { return cmp.Or(cmp.Compare(a.whole, b.whole), cmp.Compare(a.part, b.part)) })
	perSecond := 1.0
	var err error
	switch first.kind {
	case plainSeconds:
		perSecond, err = c.perSecond(rows, instants, first.whole)
	case hoursMinutesSeconds:
		err = checkOneDay(rows, instants)
	}
	if err != nil {
		return nil, err
	}
	seconds := make([]float64, len(rows))
	for i, at := range instants {
		seconds[i] = (at.whole - first.whole + at.part - first.part) / perSecond
	}
	return seconds, nil
}

// checkOneDay refuses a track that is in order but for a fall of over half a day. Without dates, nothing says on which day each other track is.
func checkOneDay(rows []row, instants []instant) error {
	const halfDay = 12 * 3600
	last, unordered := map[string]float64{}, map[string]bool{}
	var leaps []row
	for i, r := range rows {
		fall := last[r.player] - instants[i].whole
		if last[r.player] = instants[i].whole; fall > halfDay {
			leaps = append(leaps, r)
		} else if fall > 0 {
			unordered[r.player] = true
		}
	}
	for _, r := range leaps {
		if !unordered[r.player] {
			return fmt.Errorf("line %d: the time %q seems to have passed midnight: add a column with the date, or count on past 24:00:00", r.line, r.time)
		}
	}
	return nil
}

// perSecond finds the unit of numeric times: the header's, or that in which a Unix time is of this era.
func (c clock) perSecond(rows []row, instants []instant, first float64) (float64, error) {
	for unit, names := range units {
		if slices.Contains(strings.Fields(names), c.unit) {
			return float64(time.Second) / float64(unit), nil
		}
	}
	if first < unixEra && !slices.Contains([]string{"", "s", "sec", "secs", "second", "seconds", "utc"}, c.unit) {
		return 0, fmt.Errorf("the times have the unit %q, which is unknown: call it s, ms, min, h or hhmmss", c.unit)
	}
	// A spreadsheet counts days since 1900. Taken for seconds, they make every player faster than a rocket.
	const firstDay, lastDay, rocketKmPerSecond = 25_000, 75_000, 20
	for i := 1; i < len(rows) && first > firstDay && first < lastDay; i++ {
		a, b, took := rows[i-1], rows[i], math.Abs(instants[i].whole-instants[i-1].whole)
		if a.player == b.player && took > 0 && took < 0.1 && member.Kilometres(a.Lat, a.Lon, b.Lat, b.Lon) > rocketKmPerSecond*took {
			return 0, fmt.Errorf("line %d: the time %q looks like a spreadsheet's count of days, not seconds: format the column as a date and time", b.line, b.time)
		}
	}
	// Ticks of other sizes, and dates that are run together, fall between these.
	const year2000, year2100 = 946_684_800, 4_102_444_800
	perSecond := 1.0
	for first/perSecond > year2100 {
		perSecond *= 1000
	}
	if perSecond > 1e9 || perSecond > 1 && first/perSecond < year2000 {
		return 0, fmt.Errorf("line %d: the time %q is no Unix time of this century, in seconds down to nanoseconds: give its unit with --trace-times, or write it as a date", rows[0].line, rows[0].time)
	}
	return perSecond, nil
}

func (c clock) read(text, order string) (instant, error) {
	if number.MatchString(text) && !compactDate.MatchString(text) {
		if mark := thousands.FindStringSubmatch(text); mark != nil && (mark[1] == ",") != c.decimalComma {
			return instant{}, fmt.Errorf("the time %q could have a decimal mark or a thousands separator: write it as the coordinates are written", text)
		}
		if roundedOff.MatchString(text) {
			return instant{}, fmt.Errorf("the time %q has lost its last digits, as in a spreadsheet: save it as a whole number", text)
		}
		value, err := strconv.ParseFloat(plainNumber.Replace(text), 64)
		if err != nil {
			return instant{}, fmt.Errorf("the time %q is out of range", text)
		}
		return instant{whole: value, kind: plainSeconds}, nil
	}
	if parts := elapsed.FindStringSubmatch(text); parts != nil {
		length, err := time.ParseDuration(parts[1] + "h" + parts[2] + "m" + plainNumber.Replace(parts[3]) + "s")
		return instant{whole: length.Seconds(), kind: hoursMinutesSeconds}, err
	}
	if dottedTime.MatchString(text) {
		return instant{}, fmt.Errorf("the time %q could be a date or a time of day: write it with colons", text)
	}
	at, zoned, err := readDate(text, order)
	if err != nil {
		return instant{}, fmt.Errorf("the time %q is neither seconds nor a date and time such as 2026-01-26T15:57:02Z", text)
	}
	kind := "a date without a time zone"
	if name, offset := at.Zone(); offset == 0 && !slices.Contains([]string{"", "UTC", "GMT"}, name) && !utcOffset.MatchString(text) {
		for word := range strings.FieldsSeq(text) { // the library keeps only three letters
			if strings.HasPrefix(word, name) {
				name = word
			}
		}
		kind = "a date in the zone " + name // whose offset is unknown, so only times in that same zone can be compared with it
	} else if zoned {
		kind = "a date with a time zone"
	}
	return instant{float64(at.Unix()), float64(at.Nanosecond()) / 1e9, kind}, nil
}

var elsewhere = time.FixedZone("elsewhere", 3600)

func readDate(text, order string) (at time.Time, zoned bool, err error) {
	if at, err = time.Parse(time.RFC3339, text); err == nil {
		return at, true, nil
	}
	if parts := yearLastDate.FindStringSubmatch(text); parts != nil {
		day, month, year := parts[1], parts[2], parts[3]
		switch order {
		case "mdy":
			day, month = month, day
		case "ymd":
			day, year = year, fmt.Sprintf("%02s", day)
		}
		text = fmt.Sprintf("%s%s-%02s-%02s%s", "20"[:4-len(year)], year, month, day, text[len(parts[0]):])
	}
	defer func() { // the library can panic on malformed text
		if recover() != nil {
			err = errors.New("malformed")
		}
	}()
	if at, err = dateparse.ParseIn(text, time.UTC); err != nil {
		return at, false, err
	}
	other, err := dateparse.ParseIn(text, elsewhere)
	return at, at.Equal(other), err
}
