package state

import "sort"

// An Excerpt is a copy of a group's values, which is all that a function can read. Another goroutine may use it.
// For a small group it is far cheaper than a snapshot of the disk, to make, to read and to close.
type Excerpt struct {
	data []byte
	ends []int32 // of each key, and then its value, after a zero
}

// Copy replaces the excerpt's values, and reports whether they fit, with their keys, in so many bytes.
func (e *Excerpt) Copy(keys Keys, most int) (fits bool) {
	e.data, e.ends, fits = e.data[:0], append(e.ends[:0], 0), true
	keys.Scan(valueKeys, after(valueKeys), func(key, value []byte) bool {
		if fits = len(e.data)+len(key)+len(value) <= most; fits {
			e.ends = append(e.ends, int32(len(e.data)+len(key)), int32(len(e.data)+len(key)+len(value)))
			e.data = append(append(e.data, key...), value...)
		}
		return fits
	})
	return fits
}

func (e *Excerpt) len() int { return len(e.ends) / 2 }

func (e *Excerpt) at(i int) (key, value []byte) {
	start, middle, end := e.ends[2*i], e.ends[2*i+1], e.ends[2*i+2]
	return e.data[start:middle:middle], e.data[middle:end:end]
}

// Get implements Keys.
func (e *Excerpt) Get(key string) ([]byte, bool) {
	if i := e.seek(key); i < e.len() {
		if found, value := e.at(i); string(found) == key {
			return value, true
		}
	}
	return nil, false
}

// Scan implements Keys.
func (e *Excerpt) Scan(from, to string, visit func(key, value []byte) bool) {
	for i := e.seek(from); i < e.len(); i++ {
		if key, value := e.at(i); string(key) >= to || !visit(key, value) {
			return
		}
	}
}

func (e *Excerpt) seek(from string) int {
	return sort.Search(e.len(), func(i int) bool {
		key, _ := e.at(i)
		return string(key) >= from
	})
}
