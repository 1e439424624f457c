package store

// access is one goroutine's way to the layers and Pebble, below a cache.
type access struct {
	view
	inserts  inserts
	unlogged changes
	written  int    // bytes, since the store last looked whether it is quiet
	erased   uint64 // about what the keys that were deleted singly have freed, since it was
}

func (a *access) deleteRange(above *cache, from, to []byte) {
	if from = afterMark(from); string(from) < string(to) {
		a.change(above, opDeleteRange, from, to)
	}
}

func (a *access) change(above *cache, op op, key, value []byte) {
	if isReserved(key) {
		panic("store: a key must start with a byte other than zero")
	}
	a.unlogged = a.unlogged.add(op, key, value)
	if a.written += len(key) + len(value); op == opDelete {
		a.erased += freedBy(key)
	}
	value = a.unlogged[len(a.unlogged)-len(value):] // the caller's may be part of a page, or of the layer
	a.inserts.add(a.layers[0].layer, op, key, value)
	above.apply(op, key, value)
}

// flush lets others read what it has written.
func (a *access) flush() {
	if len(a.inserts.list) > 0 {
		a.inserts.applyTo(a.layers[0].layer)
	}
}

func (a *access) upToDate() *view {
	if a.flush(); a.iter == nil {
		a.openIter()
	}
	return &a.view
}

// current reads through whichever access a cache's owner has now.
type current struct{ via **access }

func (c current) Get(key []byte) ([]byte, bool) { return (*c.via).upToDate().Get(key) }

func (c current) Scan(from, to []byte, visit func(key, value []byte) bool) {
	(*c.via).upToDate().Scan(from, to, visit)
}
