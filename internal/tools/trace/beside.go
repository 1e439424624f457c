package trace

import (
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A column that has no role may hold a part of the position or of the time. It is given one, or the file is refused.

// lookBeside reads the rest of a file, and completes its layout.
func (l *layout) lookBeside(reader *csv.Reader, chosen map[string]string) (err error) {
	l.hemispheres = map[string]string{}
	for _, a := range axes {
		if l.hemispheres[a.role], err = a.hemisphereIn(l.title(a.role)); err != nil {
			return err
		}
	}
	words := l.wordColumns(reader)
	holding := func(fits func(word string) bool) (columns []int) {
		for _, column := range slices.Sorted(maps.Keys(words)) {
			if !slices.ContainsFunc(words[column], func(word string) bool { return !fits(word) }) {
				columns = append(columns, column)
			}
		}
		return columns
	}
	if halves := holding(func(word string) bool { return word == "am" || word == "pm" }); len(halves) > 0 {
		return fmt.Errorf("the column %q holds AM or PM: put that in the time's own column, after a date", l.titleAt(halves[0]))
	}
	if next := l.columns[longitude.role] + 1; slices.Contains(words[next], "o") && chosen[longitude.side] != noColumn {
		return fmt.Errorf("the column %q holds O, which is east in some languages and west in others: write E or W, or give --trace-columns ew=%s", l.titleAt(next), noColumn)
	}
	sides := map[axis][]int{}
	for _, a := range axes {
		sides[a] = holding(func(word string) bool { return a.sign(word) != 0 })
	}
	if err := l.findHemispheres(sides, words, chosen); err != nil {
		return err
	}
	return l.refuseParts(chosen)
}

// findHemispheres takes columns for hemispheres if both follow their coordinates. Elsewhere they could be headings.
func (l *layout) findHemispheres(sides map[axis][]int, words map[int][]string, chosen map[string]string) error {
	follows := func(a axis) bool { return slices.Contains(sides[a], l.columns[a.role]+1) }
	paired := func(a axis) bool { return l.has(a.side) || len(sides[a]) > 0 }
	for _, a := range axes {
		if l.has(a.side) || chosen[a.side] == noColumn {
			continue
		}
		if follows(a) && (follows(latitude) || l.has(latitude.side)) && (follows(longitude) || l.has(longitude.side)) {
			l.columns[a.side] = l.columns[a.role] + 1
			continue
		}
		for _, column := range sides[a] {
			negative := slices.ContainsFunc(words[column], func(word string) bool { return a.sign(word) < 0 })
			if negative && (paired(latitude) && paired(longitude) || follows(a) && len(words[column]) == 1) {
				return fmt.Errorf("the column %q could hold the %s's hemisphere: give --trace-columns %s=HEADER, or %[3]s=%s", l.titleAt(column), a.name, a.side, noColumn)
			}
		}
	}
	return nil
}

// wordColumns gives the words of each column that has no role, and only a few short words.
func (l *layout) wordColumns(reader *csv.Reader) map[int][]string {
	const mostWords, longestWord = 4, len("north")
	words, others := map[int][]string{}, map[int]bool{}
	for _, column := range l.columns {
		others[column] = true
	}
	for record, err := reader.Read(); err == nil; record, err = reader.Read() { // the next pass reports an error
		if !l.hasPosition(record) || strings.HasPrefix(record[0], "#") {
			continue
		}
		for column, cell := range record {
			if others[column] {
				continue
			}
			if word := strings.ToLower(strings.TrimSpace(cell)); word != "" && !slices.Contains(words[column], word) {
				words[column] = append(words[column], word)
				if others[column] = len(word) > longestWord || len(words[column]) > mostWords; others[column] {
					delete(words, column)
				}
			}
		}
	}
	return words
}

// refuseParts refuses a file whose headers show that a time or a position is spread over more columns than have a role.
func (l *layout) refuseParts(chosen map[string]string) error {
	time, _ := splitHeader(l.title("time"))
	for column, header := range l.header {
		if slices.Contains(slices.Collect(maps.Values(l.columns)), column) {
			continue
		}
		name, _ := splitHeader(header)
		switch {
		case slices.Contains([]string{"min", "mins", "minute", "minutes"}, name) && l.has("time") && strings.HasPrefix(time, "sec"):
			return fmt.Errorf("the columns %q and %q hold parts of the time: join them in one", header, l.title("time"))
		case strings.Contains(name, "hemisphere") && chosen["ns"] != noColumn:
			return fmt.Errorf("the column %q is not understood: give --trace-columns ns=HEADER,ew=HEADER for two columns of hemispheres, or ns=%s if the degrees have signs", header, noColumn)
		case strings.HasPrefix(name, "lat") && strings.Contains(name, "min") && strings.Contains(strings.ToLower(l.title("lat")), "deg"):
			return fmt.Errorf("the columns %q and %q hold parts of the latitude: join them in one, as degrees", l.title("lat"), header)
		}
	}
	return nil
}
