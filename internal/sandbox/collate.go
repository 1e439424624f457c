package sandbox

import (
	"bytes"
	"fmt"
	"regexp"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

const maxCollatedBytes = 64 << 10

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
	const sensitivity, numeric = 3, 4
	if x, y = modernize(x), modernize(y); options&numeric != 0 {
		x, y = prefixNumbers(x), prefixNumbers(y)
	}
	pool := collators[min(options&sensitivity, 2)]
	collator := pool.Get().(*collate.Collator)
	defer pool.Put(collator)
	return collator.Compare(x, y)
}

var number = regexp.MustCompile(`[0-9]+`)

// prefixNumbers puts its length before each run of digits, so that they sort by value. The library's own option misplaces zero.
func prefixNumbers(text []byte) []byte {
	return number.ReplaceAllFunc(text, func(digits []byte) []byte {
		digits = bytes.TrimLeft(digits, "0")
		return fmt.Appendf(nil, "%05d%s", len(digits), digits)
	})
}

var (
	emoji            = regexp.MustCompile(`[\x{1F300}-\x{1F64F}\x{1F680}-\x{1F6FF}\x{1F900}-\x{1FAFF}]`)
	accentedCyrillic = regexp.MustCompile(`([^\P{Cyrillic}иИ])(\p{Mn})`)
)

// modernize makes up for the library's tables, which are those of Unicode 6.2, where everyday names would show it.
func modernize(text []byte) []byte {
	if utf8.RuneCount(text) == len(text) {
		return text
	}
	text = accentedCyrillic.ReplaceAll(norm.NFD.Bytes(text), []byte("$1\x01$2")) // й is a letter of its own, but not ї or ў
	return emoji.ReplaceAllFunc(text, spellEmoji)
}

// spellEmoji gives the first emoji and a private character, which sorts by its number. The library would put newer emoji after all letters.
func spellEmoji(one []byte) []byte {
	const firstFace, afterVehicles, toPrivate = 0x1f600, 0x1f700, 0xe0000
	r, _ := utf8.DecodeRune(one)
	if r >= firstFace && r < afterVehicles {
		r += 0x500 // they come last
	}
	return utf8.AppendRune([]byte("🌀"), r+toPrivate)
}
