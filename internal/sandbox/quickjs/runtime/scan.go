//go:build subgo

package runtime

// A scan holds one page of a scan's entries, and decodes each when its turn comes.
type scan struct {
	prefix, from value // strings
	page         address
	key          *entry // the last read
	next, end    address
	left         uint32 // of the limit
	writes       uint32 // when the page was read
	counts, more bool
}

// writes counts a call's changes to keys.
var writes uint32

// An entry is followed by its key and its value.
type entry struct{ keyBytes, valueBytes uint32 }

const (
	entryBytes  = 8
	scanBytes   = 48
	pageEntries = 256
)

var scanClass struct {
	id         uint32
	definition struct { // JSClassDef
		name, finalizer uint32
		_               [3]uint32
	}
}

//wasm:call JS_NewClassID
func newClassID(*engineState, *uint32) uint32

//wasm:call JS_NewClass
func newClass(e *engineState, id uint32, definition address) int32

//wasm:call JS_NewObjectProtoClass
func newInstance(r *realm, prototype value, class uint32) value

//wasm:call JS_GetOpaque2
func scanOf(r *realm, v value, class uint32) *scan

func defineScans() {
	scanClass.definition.name, scanClass.definition.finalizer = cString("Scan"), functionPointer(freeScan)
	newClass(engine, newClassID(engine, &scanClass.id), addressOf(&scanClass.definition))
}

// hostScan takes a prototype, a prefix, a first key, a limit, and whether the values are counts.
func hostScan(_ *realm, _ value, _ uint32, a *values) value {
	v := newInstance(js, a[0], scanClass.id)
	s := at[scan](allocateZeroed(engine, 1, scanBytes))
	s.prefix, s.from, s.left, s.counts, s.more = retain(js, a[1]), retain(js, a[2]), uint32(number(a[3])), a[4] == yes, true
	v.object().capacity = addressOf(s)
	return v
}

func freeScan(_ *engineState, v value) {
	s := at[scan](v.object().capacity)
	release(js, s.prefix)
	release(js, s.from)
	deallocate(engine, s.page)
	deallocate(engine, addressOf(s))
}

// hostEndScan ends the scan that it is given.
func hostEndScan(_ *realm, _ value, _ uint32, a *values) value {
	s := scanOf(js, a[0], scanClass.id)
	if s == nil {
		return exception
	}
	s.left = 0
	return undefined
}

// nextEntry is a scan's next, in the form that lets a loop do without the object around each result.
func nextEntry(_ *realm, this value, _ uint32, _ *values, done *uint32, _ uint32) value {
	s := scanOf(js, this, scanClass.id)
	if *done = 1; s == nil {
		return exception
	}
	for {
		if s.next == s.end && s.more && s.left > 0 {
			s.turnPage()
		}
		if s.next == s.end || s.left == 0 {
			return undefined
		}
		s.key = at[entry](s.next)
		s.next = s.key.end()
		if v := s.current(); v != undefined {
			pair := s.key.pairWith(v)
			if s.left, *done = s.left-1, 0; pair == exception {
				s.left = 0
			}
			return pair
		}
	}
}

// current gives the value of the last key read, which the call may have changed since, or undefined if it has deleted the key.
func (s *scan) current() value {
	if s.writes == writes {
		return s.key.value(s.counts)
	}
	key := addressOf(s.key) + entryBytes
	length := getValue(key, s.key.keyBytes)
	if length >= 0 && s.counts {
		return exactly(count(key, s.key.keyBytes))
	}
	return takeValue(length)
}

//wasm:inline
func (e *entry) end() address { return addressOf(e) + entryBytes + e.keyBytes + e.valueBytes }

func (e *entry) value(counts bool) value {
	start := addressOf(e) + entryBytes + e.keyBytes
	if counts {
		return exactly(int64(wordAt(start)))
	}
	return decode(start, e.valueBytes)
}

// pairWith gives [key, v], and takes v over.
func (e *entry) pairWith(v value) value {
	if v == exception {
		return v
	}
	key := newKey(addressOf(e)+entryBytes, e.keyBytes)
	if key == exception {
		release(js, v)
		return key
	}
	pair := newArray(2)
	pair.elements[0], pair.elements[1], pair.length, pair.properties[0] = key, v, 2, 2
	return pair.value()
}

// newKey throws unless the string names the same key again. Other languages may store any bytes.
func newKey(start address, length uint32) value {
	if isASCII(start, length) {
		return fromASCII(start, length)
	}
	key := fromUTF8(js, start, length)
	again, againBytes := borrow(key)
	same := againBytes == length
	for i := uint32(0); same && i < length; i++ {
		same = byteAt(start+i) == byteAt(again+i)
	}
	if !same {
		release(js, key)
		scratch.length = again
		key = throwRangeError(js, cString("the key '%s' is not UTF-8, so a script can't name it"), addressOf(&scratch.length))
	}
	freeUTF8(js, again)
	return key
}

func (s *scan) turnPage() {
	prefix, prefixBytes := borrow(s.prefix)
	first, fromBytes := borrow(s.from)
	from, limit, length := first, s.left, uint32(0)
	if s.key != nil {
		from, fromBytes = addressOf(s.key)+entryBytes, s.key.keyBytes+1
		*at[uint8](from + fromBytes - 1) = 0
	}
	if limit > pageEntries {
		limit = pageEntries
	}
	if s.counts {
		length = scanCounts(prefix, prefixBytes, from, fromBytes, limit)
	} else {
		length = scanValues(prefix, prefixBytes, from, fromBytes, limit)
	}
	freeUTF8(js, prefix)
	freeUTF8(js, first)
	deallocate(engine, s.page)
	s.page, s.writes = answer(length), writes
	s.next, s.end, s.more = s.page+1, s.page+length, length > 1 && byteAt(s.page) != 0
}

func hostTop(_ *realm, _ value, _ uint32, a *values) value {
	prefix, prefixBytes := borrow(a[0])
	length := topCounts(prefix, prefixBytes, int32(number(a[1])))
	freeUTF8(js, prefix)
	return wholePage(length, true)
}

func hostTopAfter(_ *realm, _ value, _ uint32, a *values) value {
	prefix, prefixBytes := borrow(a[0])
	length := topAfter(prefix, prefixBytes, int32(number(a[1])), int32(number(a[2])))
	freeUTF8(js, prefix)
	return wholePage(length, true)
}

func hostCountAhead(_ *realm, _ value, _ uint32, a *values) value {
	prefix, prefixBytes := borrow(a[0])
	key, keyBytes := borrow(a[1])
	n := countAhead(prefix, prefixBytes, key, keyBytes, int64(number(a[2])), a[3] == yes)
	freeUTF8(js, prefix)
	freeUTF8(js, key)
	return exactly(int64(n))
}

func hostRank(_ *realm, _ value, _ uint32, a *values) value {
	prefix, prefixBytes := borrow(a[0])
	key, keyBytes := borrow(a[1])
	place := rankCount(prefix, prefixBytes, key, keyBytes, a[2] == yes)
	freeUTF8(js, prefix)
	freeUTF8(js, key)
	return exactly(int64(place))
}

func hostNear(_ *realm, _ value, _ uint32, a *values) value {
	prefix, prefixBytes := borrow(a[0])
	length := nearValues(prefix, prefixBytes, int64(number(a[1])), int64(number(a[2])), int64(number(a[3])), int32(number(a[4])))
	freeUTF8(js, prefix)
	return wholePage(length, false)
}

// wholePage gives an array of the pairs in the page that the host holds.
func wholePage(length uint32, counts bool) value {
	page, pairs := answer(length), newArray(0).value()
	for next := page + 1; next < page+length; next = at[entry](next).end() {
		pair := at[entry](next).pairWith(at[entry](next).value(counts))
		if pair == exception {
			release(js, pairs)
			pairs = exception
			break
		}
		pairs.object().push(pair)
	}
	deallocate(engine, page)
	return pairs
}
