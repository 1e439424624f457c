package sandbox

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

const maxCollatedBytes = 64 << 10

const sensitivity, numeric = 3, 4 // the bits of a comparison's options

// collators are by sensitivity: letters count, accents too, or case as well.
var collators = [...]*sync.Pool{collatorsOf("level1"), collatorsOf("level2"), collatorsOf("level3")}

func collatorsOf(strength string) *sync.Pool {
	return &sync.Pool{New: func() any { return collate.New(language.MustParse("und-u-ks-" + strength)) }}
}

func (in *instance) collate(a []uint64) {
	x, y := in.bounded(a[0], a[1], maxCollatedBytes, "a text to compare"), in.bounded(a[2], a[3], maxCollatedBytes, "a text to compare")
	in.charge(collateFuel * (len(x) + len(y)))
	a[0] = uint64(uint32(compareTexts(x, y, uint32(a[4]))))
}

func compareTexts(x, y []byte, options uint32) int {
	if x, y = modernize(x), modernize(y); options&numeric != 0 {
		x, y = prefixNumbers(x), prefixNumbers(y)
	}
	pool := collators[min(options&sensitivity, 2)]
	collator := pool.Get().(*collate.Collator)
	defer pool.Put(collator)
	return collator.Compare(x, y)
}

var number = regexp.MustCompile(`\p{Nd}+`)

// prefixNumbers puts its length before each run of digits, so that they sort by value. The library's own option misplaces zero.
func prefixNumbers(text []byte) []byte {
	return number.ReplaceAllFunc(text, func(digits []byte) []byte {
		digits = bytes.TrimLeft(bytes.Map(plainDigit, digits), "0")
		return fmt.Appendf(nil, "%05d%s", len(digits), digits)
	})
}

// plainDigit relies on each script's digits standing in order, from zero.
func plainDigit(r rune) rune {
	zero := r
	for unicode.IsDigit(zero - 1) {
		zero--
	}
	return '0' + (r-zero)%10
}

var (
	emoji            = regexp.MustCompile(`[\x{23F8}-\x{23FA}\x{1F300}-\x{1F64F}\x{1F680}-\x{1F7FF}\x{1F900}-\x{1F9FF}\x{1FA70}-\x{1FAFF}]`)
	quote            = regexp.MustCompile(`[‘-‟]`)
	accentedCyrillic = regexp.MustCompile(`([^\P{Cyrillic}иИ])(\p{Mn})`)
)

// modernize makes up for the library's tables, which are those of Unicode 6.2, where everyday names would show it.
func modernize(text []byte) []byte {
	if isASCII(text) {
		return text
	}
	text = accentedCyrillic.ReplaceAll(norm.NFD.Bytes(spellBroken(text)), []byte("$1\x01$2")) // й is a letter of its own, but not ї or ў
	text = quote.ReplaceAllFunc(emoji.ReplaceAllFunc(text, spellEmoji), spellQuote)
	return bytes.Map(spellDigit, text)
}

// spellBroken places what is left of a character that was cut in two. Half of a pair sorts as if unassigned, and U+FFFD last.
func spellBroken(text []byte) []byte {
	const beforeHalves, firstPrivate = '\ud7ff', '\ue000'
	var spelled []byte
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch {
		case len(text) >= 3 && text[0] == 0xed && text[1] >= 0xa0:
			spelled = utf8.AppendRune(spelled, beforeHalves)
			r, size = firstPrivate+rune(text[1]&0x1f)<<6+rune(text[2]&0x3f), 3
		case r == utf8.RuneError:
			r = unicode.MaxRune - 1
		}
		spelled, text = utf8.AppendRune(spelled, r), text[size:]
	}
	return spelled
}

// spellDigit makes the digits of all scripts equal. One that is only styled, as a wide one is, still differs as a capital does.
func spellDigit(r rune) rune {
	if unicode.IsDigit(r) && norm.NFKD.IsNormalString(string(r)) {
		return plainDigit(r)
	}
	return r
}

func isASCII(text []byte) bool {
	return !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })
}

// spellEmoji gives an old emoji and a private character, which sorts by its number. The library would put newer emoji after all letters.
func spellEmoji(one []byte) []byte {
	const firstFace, afterShapes, toPrivate = 0x1f600, 0x1f800, 0xe0000
	r, _ := utf8.DecodeRune(one)
	switch {
	case r < '🌀':
		return utf8.AppendRune([]byte("⏳"), r+toPrivate+0x10000)
	case r >= firstFace && r < afterShapes:
		r += 0x500 // they come last
	}
	return utf8.AppendRune([]byte("🌀"), r+toPrivate)
}

// spellQuote gives a curly quote as the straight one with accents, so that O’Brien sorts beside O'Brien.
func spellQuote(one []byte) []byte {
	const ofEachKind = 4
	r, _ := utf8.DecodeRune(one)
	n := int(r - '‘')
	return append([]byte{`'"`[n/ofEachKind]}, strings.Repeat("\u20dd", 1+n%ofEachKind)...)
}
