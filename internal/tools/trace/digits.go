package trace

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Loggers write dates and times of day as bare digits, which look like counts.

var (
	bareDigits   = regexp.MustCompile(`^(\d{1,9})([.,]\d+)?$`)
	dottedTime   = regexp.MustCompile(`^(\d\d?)[-.h ]([0-5]\d)[-.m ]([0-5]\d(?:[.,]\d+)?)s?$`)
	shortDate    = regexp.MustCompile(`^(\d\d?)(\d\d)(\d\d)$`)
	yearFirst    = regexp.MustCompile(`^((?:19|20)\d\d)(0[1-9]|1[0-2])(\d\d)$`)
	longDate     = regexp.MustCompile(`^(\d\d?)(\d\d)((?:19|20)\d\d)$`)
	unitOfDigits = regexp.MustCompile(`^hhmmss(\.s+)?$`)
)

// spellOut gives each row a time that says all by itself.
func (c clock) spellOut(rows []row) error {
	ofDay, err := c.hasTimesOfDay(rows)
	if err != nil {
		return err
	}
	last := map[string]row{}
	for i, r := range rows {
		if parts := bareDigits.FindStringSubmatch(r.time); ofDay {
			if parts == nil || !isTimeOfDay(parts[1]) {
				return fmt.Errorf("line %d: the time %q is not HHMMSS", r.line, r.time)
			}
			digits := fmt.Sprintf("%06s", parts[1])
			r.time = digits[:2] + ":" + digits[2:4] + ":" + digits[4:] + plainNumber.Replace(parts[2])
		}
		if r.date != "" {
			r.time = dottedTime.ReplaceAllString(r.time, "$1:$2:$3")
		}
		switch before, known := last[r.player]; {
		case timeOfDay.MatchString(r.time):
			r.time = strings.TrimSpace(spellDate(r.date) + " " + r.time)
		case known && before.date != r.date && startsAgain(before.time, r.time):
			return fmt.Errorf("line %d: the time %q starts again with the date %q: write it as HH:MM:SS, or count on through the days", r.line, r.time, r.date)
		}
		if rows[i] = r; r.date != "" {
			last[r.player] = r
		}
	}
	return nil
}

func startsAgain(before, after string) bool {
	a, errA := strconv.ParseFloat(plainNumber.Replace(before), 64)
	b, errB := strconv.ParseFloat(plainNumber.Replace(after), 64)
	return errA == nil && errB == nil && b <= a && a < unixEra
}

func spellDate(date string) string {
	if yearFirst.MatchString(date) {
		return yearFirst.ReplaceAllString(date, "$1-$2-$3")
	}
	return longDate.ReplaceAllString(shortDate.ReplaceAllString(date, "$1/$2/$3"), "$1/$2/$3")
}

func isTimeOfDay(digits string) bool {
	n, _ := strconv.Atoi(digits)
	return len(digits) <= 6 && n/10000 < 24 && n/100%100 < 60 && n%100 < 60
}

// hasTimesOfDay reports whether the times are HHMMSS. It refuses those that may well be that, or the like, and may be seconds.
func (c clock) hasTimesOfDay(rows []row) (bool, error) {
	if c.unit != "" && c.unit != "utc" && c.unit != "local" {
		return unitOfDigits.MatchString(c.unit), nil
	}
	var all []string
	for _, r := range rows {
		parts := bareDigits.FindStringSubmatch(r.time)
		if parts == nil {
			return false, nil
		}
		all = append(all, parts[1])
	}
	every := func(holds func(string) bool) bool {
		return !slices.ContainsFunc(all, func(digits string) bool { return !holds(digits) })
	}
	padded, dated := slices.ContainsFunc(all, func(digits string) bool { return len(digits) > 1 && digits[0] == '0' }), rows[0].date != ""
	if (padded || dated) && every(func(digits string) bool { return len(digits) == 6 && isTimeOfDay(digits) }) {
		return true, nil
	}
	// Within one minute both readings agree. Small round counts, such as 0, 100 and 200, are no sign of a clock.
	minutes, seconds := map[int]bool{}, map[int]bool{}
	for _, digits := range all {
		n, _ := strconv.Atoi(digits)
		minutes[n/100], seconds[n%100] = true, true
	}
	likely := padded || len(seconds) >= 10 || every(func(digits string) bool { return len(digits) >= 5 || dated && len(digits) >= 3 })
	withMillis := every(func(digits string) bool { return len(digits) >= 8 && isTimeOfDay(digits[:len(digits)-3]) })
	if withMillis || every(isTimeOfDay) && len(minutes) > 1 && likely {
		return false, fmt.Errorf("line %d: the time %q could be a count or a time of day: give --trace-times s, ms or hhmmss, or write it with colons", rows[0].line, rows[0].time)
	}
	return false, nil
}
