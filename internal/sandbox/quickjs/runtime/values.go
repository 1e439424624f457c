//go:build subgo

package runtime

//wasm:inline
func hold(p address) { *at[int32](p - 4)++ }

//wasm:replace JS_DupValue
//wasm:inline
func retain(_ *realm, v value) value {
	if v >= firstCounted {
		hold(address(v))
	}
	return v
}

//wasm:replace JS_FreeValue
//wasm:inline
func release(_ *realm, v value) {
	if v >= firstCounted {
		if references := at[int32](address(v) - 4); *references > 1 {
			*references--
		} else {
			destroy(v, 0)
		}
	}
}

//wasm:call JS_FreeValueRT
func releaseSlowly(*engineState, value)

//wasm:replace JS_FreeValueRT
func releaseInEngine(_ *engineState, v value) { release(js, v) }

//wasm:call 54
func releaseShapeSlowly(*engineState, *shape)

//wasm:replace 54
//wasm:inline
func releaseShape(e *engineState, s *shape) {
	if references := at[int32](addressOf(s) - 4); *references > 1 {
		*references--
	} else {
		releaseShapeSlowly(e, s)
	}
}

// maxNesting bounds recursion here. The engine takes over from there.
const maxNesting = 32

// destroy drops the last reference to a value.
func destroy(v value, depth uint32) {
	if t := at[text](address(v)); v.tag() == tagString && t.kind < firstKind {
		unlink(&t.link)
		deallocate(engine, address(v))
		return
	}
	p := v.object()
	if v < firstObject || p.class > classArray && p.class != arrayIterators.class || p.weak != 0 || engine.collecting != 0 || depth > maxNesting {
		releaseSlowly(engine, v)
		return
	}
	s := p.shape
	for f, end := s.fields(), s.fields()+s.count*fieldBytes; f < end; f += fieldBytes {
		if at[field](f).bits >= computed {
			releaseSlowly(engine, v)
			return
		}
	}
	unlink(&p.link)
	discard(p.properties, s.count, depth)
	releaseShape(engine, s)
	if p.class == classArray {
		discard(p.elements, p.length, depth)
	} else if p.class != classObject {
		discard(at[values](p.capacity), 1, depth) // an arrayIterator
	}
	deallocate(engine, address(v))
}

// discard releases some values, and frees the block that holds them.
//
//wasm:inline
func discard(block *values, count, depth uint32) {
	for i := uint32(0); i < count; i++ {
		if v := block[i]; v >= firstCounted {
			if references := at[int32](address(v) - 4); *references > 1 {
				*references--
			} else {
				destroy(v, depth+1)
			}
		}
	}
	deallocate(engine, addressOf(block))
}

//wasm:inline
func unlink(l *link) {
	previous, next := l.previous, l.next
	previous.next, next.previous = next, previous
}

// newText makes a string of one-byte characters, which the caller fills in and ends with a zero.
//
//wasm:inline
func newText(length uint32) address {
	p := address(0)
	if length < maxSmallBytes-textBytes {
		p = allocateSmall(engine, textBytes+length+1)
	} else {
		p = allocate(engine, textBytes+length+8)
	}
	headerOf(p).references = 1
	t := at[text](p)
	*at[uint64](p), *at[uint64](p + 8) = uint64(length), 0
	t.link.previous, t.link.next = &t.link, &t.link // only a debugging aid walks the list of strings
	return p
}

func fromASCII(start address, length uint32) value {
	p := newText(length)
	moveWords(p+textBytes, start, length)
	*at[uint8](p + textBytes + length) = 0
	return firstString | value(p)
}

// newString reads UTF-8, which at least seven more bytes must follow.
func newString(start address, length uint32) value {
	if isASCII(start, length) {
		return fromASCII(start, length)
	}
	return fromUTF8(js, start, length)
}

// isASCII reads up to seven bytes past the end.
func isASCII(start address, length uint32) bool {
	for i := uint32(0); i < length; i += 8 {
		if high := wordAt(start+i) & highBits; high != 0 && i+trailingZeros(high)>>3 < length {
			return false
		}
	}
	return true
}

//wasm:call 106
func newObjectSlowly(r *realm, s *shape, class uint32, properties *values) value

// newObject takes over a reference to the shape.
//
//wasm:replace 106
func newObject(r *realm, s *shape, class uint32, properties *values) value {
	e, length := r.engine, s.capacity<<3
	usual := class-classObject <= classArray-classObject && (class == classObject || s == r.arrayShape) || class == uint32(arrayIterators.class)
	if !usual || properties != nil || length-1 >= maxSmallBytes || e.allocated > e.collectAt {
		return newObjectSlowly(r, s, class, properties)
	}
	p := at[object](allocateSmall(e, objectBytes))
	head := headerOf(addressOf(p))
	head.kind, head.references = 0, 1
	p.flags, p.class, p.shape, p.weak = isExtensible, uint16(class), s, 0
	p.capacity, p.elements, p.length = 0, nil, 0
	p.properties = at[values](allocateSmall(e, length))
	if class == classArray {
		p.flags, p.properties[0] = isExtensible|isExotic|isDense, 0
	}
	last := e.objects.previous
	p.link.previous, p.link.next = last, &e.objects
	last.next, e.objects.previous = &p.link, &p.link
	return p.value()
}

// newArray makes an empty array with room for some elements.
func newArray(capacity uint32) *object {
	hold(addressOf(js.arrayShape))
	p := newObject(js, js.arrayShape, classArray, nil).object()
	p.capacity, p.elements = capacity, at[values](allocate(engine, capacity<<3))
	return p
}

// push takes over a reference to the value.
//
//wasm:inline
func (p *object) push(v value) {
	n := p.length
	if n == p.capacity {
		p.capacity = n + n>>1 + 4
		p.elements = at[values](reallocate(engine, addressOf(p.elements), p.capacity<<3))
	}
	p.elements[n], p.length, p.properties[0] = v, n+1, value(n+1)
}
