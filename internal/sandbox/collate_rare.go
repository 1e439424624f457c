package sandbox

import (
	"bytes"
	"cmp"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

var collated = rangetable.Assigned(collate.UnicodeVersion)

// isRare tells whether the library can't be trusted with a character's place.
func isRare(r rune) bool {
	const firstSymbol, lastSymbol = 0x2000, 0x33ff
	switch {
	case r < utf8.RuneSelf || r >= '一' && r <= '龥':
		return false
	case unicode.In(r, unicode.Unified_Ideograph, unicode.Radical):
		return true
	case !unicode.Is(collated, r):
		return !emoji.MatchString(string(r))
	case r < firstSymbol || r > lastSymbol:
		return unicode.In(r, unicode.No, unicode.Nl) && norm.NFKD.IsNormalString(string(r))
	}
	return false
}

// decidingRarity finds a rare character whose place could change the order of two texts. One that they share, or that comes too late, can't.
func decidingRarity(x, y []byte, options uint32) (rune, bool) {
	if isASCII(x) && isASCII(y) {
		return 0, false
	}
	x, y = norm.NFD.Bytes(x), norm.NFD.Bytes(y)
	shared := 0
	for shared < min(len(x), len(y)) {
		_, size := utf8.DecodeRune(x[shared:])
		_, other := utf8.DecodeRune(y[shared:])
		if !bytes.Equal(x[shared:shared+size], y[shared:shared+other]) {
			break
		}
		shared += size
	}
	a, b := spanOf(x, shared), spanOf(y, shared)
	rare := cmp.Or(a.rare, b.rare)
	byLetters := options & numeric
	return rare, rare != 0 && compareTexts(a.last, b.first, byLetters) >= 0 && compareTexts(b.last, a.first, byLetters) >= 0
}

// A span is where a text may sort, whatever the place of its first rare character.
type span struct {
	first, last []byte
	rare        rune
}

func spanOf(text []byte, from int) span {
	n := bytes.IndexFunc(text[from:], isRare)
	if n < 0 {
		return span{first: text, last: text}
	}
	sure := slices.Clip(text[:from+n])
	rare, _ := utf8.DecodeRune(text[from+n:])
	s := span{first: sure, last: utf8.AppendRune(sure, unicode.MaxRune), rare: rare}
	if unicode.Is(unicode.Unified_Ideograph, rare) {
		s.first = utf8.AppendRune(sure, '一')
	}
	return s
}
