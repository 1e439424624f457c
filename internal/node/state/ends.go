package state

import "bytes"

// EndWatch reads a state, and notes whether any value that it passes on has ended by Now.
type EndWatch struct {
	Keys
	Now     int64
	Settled int64 // ends up to this don't count
	Met     bool
}

// Get implements Keys.
func (w *EndWatch) Get(key string) ([]byte, bool) {
	stored, ok := w.Keys.Get(key)
	if ok {
		w.note([]byte(key), stored)
	}
	return stored, ok
}

// Scan implements Keys.
func (w *EndWatch) Scan(from, to string, visit func(key, value []byte) bool) {
	w.Keys.Scan(from, to, func(key, stored []byte) bool {
		w.note(key, stored)
		return visit(key, stored)
	})
}

func (w *EndWatch) note(key, stored []byte) {
	if bytes.HasPrefix(key, []byte(valueKeys)) {
		it, _ := decodeItem(stored)
		w.Met = w.Met || it.Ended(w.Now) && it.Expires > w.Settled
	}
}
