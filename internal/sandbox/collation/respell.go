package collation

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// With some marks, these make letters of their own: in Cyrillic, Arabic, Telugu and Sinhala.
const (
	joiners = "иИ\u0627\u0648\u064a\u0c46\u0dd9"
	joined  = "йЙ\u0622\u0623\u0624\u0625\u0626\u0c48\u0dda\u0ddc\u0ddd\u0dde"
)

// These differ from the straight quotes as accents do, in this order. The last of each is Hebrew's.
const singleQuotes, doubleQuotes = "‘’‚‛\u05f3", "“”„‟\u05f4"

const apart = 1 // a character that counts for nothing, but across which the library joins and reorders none

func decompose(text []byte) []byte { return norm.NFD.Bytes(spellBroken(text)) }

// respell gives a text, which must be decomposed, as the library needs it.
func respell(text []byte, options Options) []byte {
	if text = modernize(text); options&Numeric != 0 {
		return prefixNumbers(text)
	}
	return text
}

var number = regexp.MustCompile(`\p{Nd}+`)

// prefixNumbers puts its length before each run of digits, so that they sort by value, and a sign that puts them between currencies and other numerals.
// The library's own option misplaces zero.
func prefixNumbers(text []byte) []byte {
	const longest = 254 // Node takes the rest for another number
	return number.ReplaceAllFunc(text, func(digits []byte) (spelled []byte) {
		for digits = bytes.Map(plainDigit, digits); len(digits) > 0; {
			digits = bytes.TrimLeft(digits, "0")
			n := min(len(digits), longest)
			spelled, digits = fmt.Appendf(spelled, "₺\uffff%03d%s", n, digits[:n]), digits[n:]
		}
		return spelled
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
	currency = regexp.MustCompile(`[₺-\x{20C1}]`)
	emoji    = regexp.MustCompile(`[⏳\x{23F8}-\x{23FA}\x{1F300}-\x{1F64F}\x{1F680}-\x{1F7FF}\x{1F900}-\x{1F9FF}\x{1FA70}-\x{1FAFF}]`)
	quote    = regexp.MustCompile(`[` + singleQuotes + doubleQuotes + `]`)
	accented = regexp.MustCompile(`[\p{Cyrillic}` + joiners + `][^\P{M}` + joiners + `]+`)

	// A stroke, as in Ł, and the kana's voicing marks now rank just after the marks that enclose.
	strokes = strings.NewReplacer("Đ", "D\u0335", "đ", "d\u0335", "Ħ", "H\u0335", "ħ", "h\u0335", "Ł", "L\u0335", "ł", "l\u0335")
	marks   = regexp.MustCompile(`[\x{335}\x{3099}\x{309A}\x{FF9E}\x{FF9F}\x{20DD}-\x{20E0}\x{20E2}-\x{20E4}]`)
)

// modernize makes up for the library's tables, which are those of Unicode 6.2, where everyday names would show it.
func modernize(text []byte) []byte {
	if isASCII(text) {
		return text
	}
	text = []byte(strokes.Replace(string(text)))
	text = marks.ReplaceAllFunc(accented.ReplaceAllFunc(text, spellAccented), spellMark)
	text = quote.ReplaceAllFunc(emoji.ReplaceAllFunc(text, spellEmoji), spellQuote)
	text = currency.ReplaceAllFunc(text, spellCurrency)
	spelled := make([]byte, 0, len(text))
	for _, r := range string(text) {
		if spelled = utf8.AppendRune(spelled, spellDigit(r)); isLigature(r) {
			spelled = append(spelled, apart) // from the marks that follow its own
		}
	}
	return spelled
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
			spelled, r = utf8.AppendRune(spelled, unicode.MaxRune), unicode.MaxRune
		case r == beforeHalves || r == unicode.MaxRune: // before all that is spelled with it
			spelled, r = utf8.AppendRune(spelled, r), '\t'
		}
		spelled, text = utf8.AppendRune(spelled, r), text[size:]
	}
	return spelled
}

// spellDigit makes the digits of all scripts equal. One that is only styled, as a wide one is, still differs as a capital does.
func spellDigit(r rune) rune {
	if unicode.IsDigit(r) && !isStyled(r) {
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

// spellCurrency gives the library's last currency and a private character, for that one and those that have been added after it.
func spellCurrency(one []byte) []byte {
	const firstPrivate = '\ue000'
	r, _ := utf8.DecodeRune(one)
	return utf8.AppendRune([]byte("₺"), firstPrivate+r-'₺')
}

// spellQuote gives a quote as the straight one with accents, so that O’Brien sorts beside O'Brien.
func spellQuote(one []byte) []byte {
	const ofEachKind = 5
	r, _ := utf8.DecodeRune(one)
	n := slices.Index([]rune(singleQuotes+doubleQuotes), r)
	return append([]byte{`'"`[n/ofEachKind]}, strings.Repeat("\U000101fd\x01", 1+n%ofEachKind)...)
}

// spellMark gives an enclosing mark, and then one that ranks this among the others.
func spellMark(one []byte) []byte {
	switch r, _ := utf8.DecodeRune(one); {
	case r == '\u0335':
		return append([]byte("\u20dd\u20d0"), apart)
	case r < '\u3099':
		return []byte("\u20dd\u20dd")
	}
	return append(append([]byte("\u20dd"), one...), apart)
}

// spellAccented joins a mark to its letter if the two make a letter of their own, as й is and ї isn't, and keeps the others apart.
func spellAccented(cluster []byte) []byte {
	if composed := norm.NFC.Bytes(cluster); strings.ContainsRune(joined, bytes.Runes(composed)[0]) {
		cluster = composed
	}
	_, size := utf8.DecodeRune(cluster)
	return slices.Concat(cluster[:size], []byte{apart}, cluster[size:])
}
