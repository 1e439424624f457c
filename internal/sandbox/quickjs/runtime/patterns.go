//go:build subgo

package runtime

type patternCursor struct{ next address }

//wasm:call 1570
func readSetMember(parser, set address, c *patternCursor, inClass bool) int32

// readCharacter lets `-`, `/` and doubled signs stand outside a class, where the flag v doesn't reserve them. Only `\q{}` passes no set.
//
//wasm:replace 1570
func readCharacter(parser, set address, c *patternCursor, inClass bool) int32 {
	if inClass {
		return readInClass(parser, set, c)
	}
	if char := byteAt(c.next); set != 0 && char > ' ' && char <= '~' && char != '\\' {
		c.next++
		return int32(char)
	}
	return readSetMember(parser, set, c, false)
}

// lastMember is what was last read in a class. In `[\d-a-z]` the first hyphen and the a stand for themselves, so neither may begin a range.
var lastMember struct {
	end     address
	char    int32
	singles uint32 // how many of those two are still to come
	single  bool   // it was one of them
}

func readInClass(parser, set address, c *patternCursor) int32 {
	const firstClass = 1 << 30
	last, start := &lastMember, c.next
	endsRange := start == last.end+1 && byteAt(last.end) == '-'
	if endsRange && last.single {
		c.next, last.single = last.end, false // the range is from the character to itself, and the hyphen is read again
		return last.char
	}
	char := readSetMember(parser, set, c, true)
	single, singles := start == last.end && last.singles > 0, uint32(0)
	end := c.next
	switch {
	case single:
		singles = last.singles - 1
	case char >= firstClass && endsRange:
		end, singles = last.end, 2 // the engine goes back to the hyphen
	case char >= firstClass && byteAt(end) == '-':
		singles = 2
	}
	last.end, last.char, last.singles, last.single = end, char, singles, single
	return char
}

//wasm:call 965
func readAlternativesOnly(parser address, backward bool) int32

// readAlternatives begins each pattern, whose text may lie where the last one's did.
//
//wasm:replace 965
func readAlternatives(parser address, backward bool) int32 {
	lastMember.end, lastMember.singles, lastMember.single = 0, 0, false
	return readAlternativesOnly(parser, backward)
}
