//go:build subgo

package runtime

func writeObject(p *object, depth uint32) bool {
	s := p.shape
	if p.class == classArray {
		return s == js.arrayShape && plainArrays && p.flags&isDense != 0 && p.properties[0] == value(p.length) && writeArray(p, depth)
	}
	if p.class != classObject {
		return writeDate(p)
	}
	if s.prototype != plainPrototype && (peek(s.prototype, toJSON) != undefined || mayHide(s.prototype)) {
		return false
	}
	plainPrototype = s.prototype
	names, numbered := s.fields(), uint32(0)
	for n := uint32(1); n <= s.count; n++ {
		f := fieldAt(names, n)
		if f.name == toJSON || f.bits >= computed {
			return false
		}
		numbered += uint32(f.name >> 31)
	}
	start := out - outStart
	if numbered > 0 && !writeNumbered(p, numbered, depth) {
		return false
	}
	for n := uint32(1); n <= s.count; n++ {
		f, v := fieldAt(names, n), p.properties[n-1]
		if f.name-1 >= firstIndex-1 || !f.shows(v) {
			continue
		}
		key := engine.atoms[f.name]
		if key.kind>>atomShift != plainAtom || key.length == 10 && byteAt(key.characters())-'2' < 3 {
			return false // a symbol, or perhaps an integer from 2^31 to 2^32
		}
		writeByte(',')
		writeString(key)
		if writeByte(':'); !writeValue(v, depth) {
			return false
		}
	}
	closeList(start, '{')
	return true
}

//wasm:inline
func (f *field) shows(v value) bool { return f.bits&enumerable != 0 && v != undefined }

// closeList puts brackets around what was written since start, each part of it after a comma.
//
//wasm:inline
func closeList(start uint32, opening uint8) {
	if reserve(0); out == outStart+start {
		out++
	}
	*at[uint8](outStart + start) = opening
	writeByte(uint32(opening) + '}' - '{')
}

// writeNumbered writes the properties whose names are integers, in their order.
func writeNumbered(p *object, count, depth uint32) bool {
	names, order, found := p.shape.fields(), at[values](allocate(engine, count<<3)), uint32(0)
	for n := uint32(1); found < count; n++ {
		if name := fieldAt(names, n).name; name >= firstIndex {
			order[found] = value(name-firstIndex)<<32 | value(n)
			found++
		}
	}
	shellSort(order, count)
	ok := true
	for i := uint32(0); ok && i < count; i++ {
		if n := uint32(order[i]); fieldAt(names, n).shows(p.properties[n-1]) {
			writeWord(','|'"'<<8, 2)
			writeInteger(int64(order[i] >> 32))
			writeWord('"'|':'<<8, 2)
			ok = writeValue(p.properties[n-1], depth)
		}
	}
	deallocate(engine, addressOf(order))
	return ok
}

func shellSort(all *values, count uint32) {
	for gap := count; gap > 1; {
		gap = (gap + 1) / 3
		for i := gap; i < count; i++ {
			v, j := all[i], i
			for ; j >= gap && all[j-gap] > v; j -= gap {
				all[j] = all[j-gap]
			}
			all[j] = v
		}
	}
}

func writeArray(p *object, depth uint32) bool {
	start := out - outStart
	for i := uint32(0); i < p.length; i++ {
		if writeByte(','); !writeValue(p.elements[i], depth) {
			return false
		}
	}
	closeList(start, '[')
	return true
}

// dates has the engine's own methods that turning a Date into JSON runs, toJSON first.
var dates struct {
	class   uint16
	names   [4]atom
	methods [4]value // held
}

func learnDates(date, toPrimitive value) {
	dates.class, dates.names[0], dates.names[1] = date.object().class, toJSON, toAtom(js, toPrimitive)
	dates.names[2], dates.names[3] = newAtom(js, cString("valueOf")), newAtom(js, cString("toISOString"))
	for i := 0; i < len(dates.names); i++ {
		dates.methods[i] = getProperty(js, date, dates.names[i])
	}
}

func writeDate(p *object) bool {
	for i := 0; i < len(dates.names); i++ {
		if p.class != dates.class || peek(p, dates.names[i]) != dates.methods[i] {
			return false
		}
	}
	v := call(js, dates.methods[0], p.value(), 0, nil)
	if v == exception {
		release(js, takeException(js))
		return false
	}
	if v == null && encoding == forStorage { // an invalid date
		return false
	}
	writeValue(v, maxNesting)
	release(js, v)
	return true
}
