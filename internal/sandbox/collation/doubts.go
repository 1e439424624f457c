package collation

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// The lists here say where the library is known to be wrong. The tests hold them against Node, character by character.

// spans takes the first and the last of each, in order.
func spans(bounds ...rune) *unicode.RangeTable {
	table := new(unicode.RangeTable)
	for span := range slices.Chunk(bounds, 2) {
		if span[1] <= 0xffff {
			table.R16 = append(table.R16, unicode.Range16{Lo: uint16(span[0]), Hi: uint16(span[1]), Stride: 1})
		} else {
			table.R32 = append(table.R32, unicode.Range32{Lo: uint32(span[0]), Hi: uint32(span[1]), Stride: 1})
		}
	}
	return table
}

var (
	// known are the characters that the library has, those that are respelled for it, and the planes that are empty or private.
	known = rangetable.Merge(rangetable.Assigned("6.2.0"), unicode.Nd, spans(0x20bb, 0x20c1, 0x23f8, 0x23fa, 0xd7ff, 0xd7ff),
		spans(0x1f300, 0x1f64f, 0x1f680, 0x1f6d8, 0x1f6dc, 0x1f6ec, 0x1f6f0, 0x1f6fc, 0x1f700, 0x1f7d9, 0x1f7e0, 0x1f7eb, 0x1f7f0, 0x1f7f0, 0x1f90c, 0x1f9ff),
		spans(0x1fa70, 0x1fa7c, 0x1fa80, 0x1fa8a, 0x1fa8e, 0x1fac6, 0x1fac8, 0x1fac8, 0x1facd, 0x1fadc, 0x1fadf, 0x1faea, 0x1faef, 0x1faf8),
		spans(0x40000, 0xdffff, 0xf0000, unicode.MaxRune))

	// moved have left their old places, for others among their kind.
	moved = spans(0x48a, 0x48b, 0x675, 0x678, 0x9f4, 0x9f9, 0xb72, 0xb77, 0xbf0, 0xbf2, 0xd70, 0xd75, 0x1086, 0x1086, 0x108d, 0x108d, 0x1372, 0x137c, 0x166d, 0x166d,
		0x1d89, 0x1d89, 0x1d98, 0x1d98, 0x2180, 0x2182, 0x2186, 0x2188, 0x2308, 0x230b, 0x2cfd, 0x2cfd, 0x301d, 0x301f, 0x312c, 0x312c, 0x31ac, 0x31ac, 0xa676, 0xa676, 0xa75a, 0xa75b, 0xa830, 0xa835,
		0xa9b5, 0xa9b5, 0xfbdd, 0xfbdd, 0x10107, 0x10178, 0x10320, 0x10323, 0x103d1, 0x103d5, 0x10858, 0x1085f, 0x10916, 0x1091b,
		0x10a32, 0x10a33, 0x10a40, 0x10a47, 0x10a7d, 0x10a7e, 0x10b58, 0x10b5f, 0x10b78, 0x10b7f, 0x10e60, 0x10e7e, 0x11052, 0x11065, 0x111c1, 0x111c3,
		0x122d4, 0x122d5, 0x12400, 0x12462, 0x1b001, 0x1b001, 0x1d360, 0x1d371)

	// strays may be anywhere, whatever their kind.
	strays = spans(0xf77, 0xf77, 0xf79, 0xf79, 0x180e, 0x180e, 0x1abf, 0x1ac0, 0x1acc, 0x1ace, 0x1de3, 0x1de3, 0x1de7, 0x1df4, 0x20a7, 0x20a8, 0x2ef3, 0x2ef3, 0x3039, 0x3039, 0x32ff, 0x32ff, 0xfdfc, 0xfdfc,
		0x10a7f, 0x10a7f, 0x10ac8, 0x10ac8, 0x1f16c, 0x1f16c, 0x1f19b, 0x1f1ac, 0x1f23b, 0x1f23b, 0x1fbf0, 0x1fbf9)

	// restyled have their letter's place, but differ from it otherwise than they did.
	restyled = spans(0xf82, 0xf83, 0x210f, 0x210f, 0x3300, 0x3357, 0xa784, 0xa785, 0xa7f8, 0xa7f8, 0xfc5e, 0xfc63, 0xfcf2, 0xfcf4, 0x101fd, 0x101fd, 0x1f213, 0x1f213)

	symbols      = between("", "0")
	numerals     = between("", "a")
	currencies   = between("¤", "0")
	otherLetters = between("я", "一")
	anywhere     = place{most: lastWeight}
)

// scripts places new letters between those of other scripts.
var scripts = map[*unicode.RangeTable]place{
	unicode.Latin: between("9", "α"), unicode.Greek: between("þ", "а"), unicode.Coptic: between("ω", "а"), unicode.Cyrillic: between("ω", "ა"),
	unicode.Georgian: between("я", "ա"), unicode.Armenian: between("ჰ", "א"), unicode.Hebrew: between("ֆ", "ء"), unicode.Arabic: between("ת", "ሀ"),
	unicode.Cherokee: between("ᠠ", "가"), unicode.Hiragana: between("히", "ㄅ"), unicode.Katakana: between("히", "ㄅ"),
	unicode.Linear_A: between("𐃺", "𐠀"), // 𐙚 adorns names
}

func between(a, b string) place {
	p := place{least: 1, most: weightsOf([]byte(b))[0] - 1}
	if a != "" {
		p.least += weightsOf([]byte(a))[0]
	}
	return p
}

func isDoubtful(text []byte, options Options) bool {
	start, _ := firstDoubt(text, options)
	return start < len(text) || bytes.ContainsFunc(text, isAccentInDoubt) || bytes.ContainsFunc(text, isLigature)
}

// firstDoubt finds the first letter that the library may misplace. If there is none, it gives the text's end.
func firstDoubt(text []byte, options Options) (start int, _ place) {
	for start < len(text) {
		size, p := nextLetter(text[start:], options)
		if p != (place{}) {
			p.text = string(text[start:][:size])
			return start, p
		}
		start += size
	}
	return start, place{}
}

// nextLetter gives the size of a text's first character, or of a run that is ordered as one, and its place if that is in doubt.
func nextLetter(text []byte, options Options) (size int, _ place) {
	const manyMarks = 30 // the library sorts no more
	r, size := utf8.DecodeRune(text)
	run := func(continues func(rune) bool) []byte {
		return text[:len(text)-len(bytes.TrimLeftFunc(text[size:], continues))]
	}
	switch joins := strings.ContainsRune(joiners, r); {
	case options&Numeric != 0 && mayBeDigit(r):
		switch digits := run(mayBeDigit); {
		case bytes.ContainsFunc(digits, isLetterInDoubt):
			return len(digits), anywhere
		case options&sharedDigit != 0 && len(digits) > size && slices.Max(bytes.Runes(digits)) > 0xffff:
			// Node skips what the texts share, and so may split a number at a digit that takes two units.
			return len(digits), numerals
		default:
			return len(digits), place{}
		}
	case mayBeMark(r) || joins: // a mark may join one before it across others, as some Tibetan vowels do
		marks := run(mayBeMark)
		mayJoin := bytes.ContainsAny(marks, "\u0f71\u0f80") || joins && bytes.ContainsFunc(marks, isLetterInDoubt)
		if n := utf8.RuneCount(marks); n >= manyMarks || n > 2 && mayJoin || n > 1 && isUnheardOf(r) {
			return len(marks), anywhere
		}
	case unicode.Is(unicode.Logical_Order_Exception, r): // a vowel that sorts after the consonant that it precedes
		next, _ := utf8.DecodeRune(text[size:])
		if unicode.Is(unicode.New_Tai_Lue, r) || unicode.Is(unicode.Lao, next) && isLetterInDoubt(next) {
			return len(run(unicode.IsLetter)), otherLetters
		}
	}
	if isLetterInDoubt(r) {
		return size, stretchOf(r)
	}
	return size, place{}
}

// isUnheardOf reports whether a character is newer than Go's own tables, or none yet.
func isUnheardOf(r rune) bool { return unicode.Is(unicode.Cn, r) && !unicode.Is(known, r) }

func mayBeDigit(r rune) bool { return unicode.IsDigit(r) || r > 0xffff && isUnheardOf(r) }

func mayBeMark(r rune) bool { return unicode.IsMark(r) || isUnheardOf(r) }

// isLetterInDoubt reports whether the library may misplace a character even if accents and case are left aside.
func isLetterInDoubt(r rune) bool {
	if r >= firstIdeograph && r <= lastIdeograph {
		_, misplaced := ideographPlaces[r]
		return misplaced
	}
	return r > unicode.MaxLatin1 && (!unicode.Is(known, r) || unicode.In(r, moved, strays) || isRareIdeograph(r))
}

// standIn gives an old accent for a new one, which the library would take for a letter. The letters beside it join as they would have.
func standIn(r rune) rune {
	if !unicode.Is(unicode.Inherited, r) || unicode.In(r, known, strays) {
		return r
	}
	const above = 230
	if class := norm.NFD.PropertiesString(string(r)).CCC(); class > 0 && class < above {
		return '\u0332'
	}
	return apart
}

func isAccentInDoubt(r rune) bool {
	if isLetterInDoubt(r) {
		return stretchOf(r) == anywhere // it may be an accent
	}
	return unicode.Is(restyled, r) || unicode.In(r, unicode.No, unicode.Nl) && !isStyled(r)
}

// isStyled reports whether a character is a form of others, as ² is of 2. It must be decomposed.
func isStyled(r rune) bool { return !norm.NFKD.IsNormalString(string(r)) }

// isLigature reports whether a character is a form of several, as … is.
func isLigature(r rune) bool {
	return utf8.RuneCount(norm.NFKD.PropertiesString(string(r)).Decomposition()) > 1
}

// stretchOf places a character that is in doubt among those of its kind.
func stretchOf(r rune) place {
	switch {
	case unicode.In(r, strays, unicode.Lm, unicode.M):
	case ideographPlaces[r] != place{}:
		return ideographPlaces[r]
	case isRareIdeograph(r):
		return anyIdeograph
	case r >= 0x20000 && r < 0x40000: // kept for ideographs
		return place{least: anyIdeograph.least, most: lastWeight}
	case r == 'ꞯ': // the one new letter of names in small capitals
		return between("q", "ꝗ")
	case unicode.Is(unicode.Sc, r):
		return currencies
	case unicode.In(r, unicode.S, unicode.P):
		return symbols
	case unicode.In(r, unicode.No, unicode.Nl):
		return numerals
	case unicode.IsLetter(r):
		for script, stretch := range scripts {
			if unicode.Is(script, r) {
				return stretch
			}
		}
		return otherLetters
	}
	return anywhere
}
