//go:build subgo

package runtime

// Encoding writes what JSON.stringify would, as UTF-8, for plain data. It runs no script, so it may give up at any point: at an accessor,
// a script's toJSON, a Map, a hole, or a number that can't be stored. The SDK's own functions then start again.

var (
	outStart, out, outEnd address // the buffer, which has slack bytes more
	encoding              purpose
	toJSON, toStringTag   atom
	plainPrototype        *object // the last that was found to have no toJSON, and to hide nothing
	plainArrays           bool

	encodeSlowly, storeSlowly value
)

type purpose uint32

const (
	forScript  purpose = iota // its own JSON.stringify, which takes no bigint
	forResult                 // a bigint is its digits
	forStorage                // and all must read back as it was
)

// slack is room for a number or a character, and the punctuation around it.
const slack = 64

func tryEncode(v value, why purpose) bool {
	out, encoding, plainPrototype = outStart, why, nil
	plainArrays = peek(js.arrayShape.prototype, toJSON) == undefined
	return v != undefined && writeValue(v, 0)
}

// encode fills the buffer, or throws.
func encode(v value, why purpose) bool {
	if tryEncode(v, why) {
		return true
	}
	slowly := encodeSlowly
	if arguments[0] = v; why == forStorage {
		slowly = storeSlowly
	}
	json := call(js, slowly, undefined, 1, at[values](addressOf(&arguments)))
	if json == exception {
		return false
	}
	out = outStart
	writeRaw(json)
	return true
}

// writeRaw releases the string that it writes.
func writeRaw(v value) {
	start, length := borrow(v)
	reserve(length)
	move(out, start, length)
	out += length
	freeUTF8(js, start)
	release(js, v)
}

//wasm:inline
func reserve(length uint32) {
	if out+length > outEnd {
		growBuffer(length)
	}
}

func growBuffer(length uint32) {
	used := out - outStart
	size := used + used>>1 + length
	outStart = realloc(outStart, size+slack)
	out, outEnd = outStart+used, outStart+size
}

//wasm:inline
func writeByte(b uint32) {
	*at[uint8](out) = uint8(b)
	out++
}

//wasm:inline
func writeWord(w uint64, length uint32) {
	*at[uint64](out) = w
	out += length
}

//wasm:inline
func writeValue(v value, depth uint32) bool {
	switch reserve(0); v.tag() {
	case tagString:
		writeString(at[text](address(v)))
	case tagInt:
		writeInteger(int64(int32(v)))
	case tagObject:
		return depth < maxNesting && writeObject(v.object(), depth+1)
	default:
		return writeOther(v)
	}
	return true
}

func writeOther(v value) bool {
	switch {
	case v.isFloat():
		return writeFloat(v)
	case v == yes:
		writeWord(trueWord, 4)
	case v == no:
		writeWord(falseWord, 5)
	case v == null, v == undefined && encoding != forStorage:
		writeWord(nullWord, 4)
	case v.tag() == tagRope:
		whole := toString(js, v)
		writeString(at[text](address(whole)))
		release(js, whole)
	case (v.tag() == tagBigInt || v.tag() == tagShortBigInt) && encoding != forScript && peek(bigIntPrototype, toJSON) == undefined:
		writeRaw(toString(js, v))
	default:
		return false
	}
	return true
}

var bigIntPrototype *object

func writeFloat(v value) bool {
	f := floatOf(uint64(v) + floatOffset)
	switch safe := f >= -maxSafeInteger && f <= maxSafeInteger; {
	case !safe && encoding == forStorage:
		return false
	case f-f != 0:
		writeWord(nullWord, 4)
	case !safe && encoding == forResult && f > -1e21 && f < 1e21: // from there on, the engine writes an exponent
		return false
	case safe && f == float64(int64(f)):
		writeInteger(int64(f))
	case !safe || !writeFraction(f):
		writeRaw(toString(js, v))
	}
	return true
}

func writeString(t *text) {
	length, characters := t.length, t.characters()
	done := uint32(0)
	if writeByte('"'); length < wide {
		reserve(length)
		to := out
		for n := uint32(8); n == 8 && done < length; done += n {
			w := wordAt(characters + done)
			*at[uint64](to + done), n = w, plainBytes(w)
		}
		if done >= length {
			*at[uint8](to + length), out = '"', to+length+1
			return
		}
		out += done
	}
	writeCharacters(characters, done, length&(wide-1), length >= wide)
	writeByte('"')
}

func writeCharacters(characters address, i, length uint32, isWide bool) {
	for units := at[[1 << 24]uint16](characters); i < length; i++ {
		c := byteAt(characters + i)
		if isWide {
			c = uint32(units[i])
			if c>>10 == 0x36 && i+1 < length && units[i+1]>>10 == 0x37 { // a pair of surrogates
				i++
				c = 0x10000 + c&0x3ff<<10 + uint32(units[i])&0x3ff
			}
		}
		reserve(0)
		writeCharacter(c)
	}
}

//wasm:inline
func writeCharacter(c uint32) {
	switch {
	case c == '"' || c == '\\':
		writeWord('\\'|uint64(c)<<8, 2)
	case c >= '\b' && c <= '\r' && c != '\v':
		writeWord('\\'|uint64(byteAt(cString("btn fr")+c-'\b'))<<8, 2)
	case c < ' ' || c>>11 == 0xd800>>11:
		writeWord('\\'|'u'<<8, 2)
		for shift := 12; shift >= 0; shift -= 4 {
			writeByte(byteAt(cString("0123456789abcdef") + c>>shift&15))
		}
	case c < 0x80:
		writeByte(c)
	case c < 0x800:
		writeWord(uint64(0x80c0|c>>6|c&63<<8), 2)
	case c < 0x10000:
		writeWord(uint64(0x8080e0|c>>12|c>>6&63<<8|c&63<<16), 3)
	default:
		writeWord(uint64(0x808080f0|c>>18|c>>12&63<<8|c>>6&63<<16|c&63<<24), 4)
	}
}
