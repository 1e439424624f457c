// Package collation orders texts by Unicode's root collation, as Node does, or says that it can't.
//
// The library's tables are those of Unicode 6.2. Everyday characters that have moved since are respelled for it, and the main block's
// ideographs are put in their places. Of any other that is newer or has moved, only the stretch of the order in which it lies is known.
// A comparison fails if that doesn't settle it.
package collation

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// Options are a sensitivity, and perhaps Numeric.
type Options uint32

// Letters count alone, or with their accents, or with their case as well.
const (
	Letters Options = iota
	Accents
	Variants
	Numeric Options = 4 // runs of digits compare by value

	sharedDigit Options = 8 // not the caller's: the texts agree up to and including a digit
)

func (o Options) sensitivity() Options { return min(o%Numeric, Variants) }

var collators = [...]*sync.Pool{collatorsOf("level1"), collatorsOf("level2"), collatorsOf("level3")}

func collatorsOf(strength string) *sync.Pool {
	return &sync.Pool{New: func() any { return collate.New(language.MustParse("und-u-ks-" + strength)) }}
}

// Compare gives -1, 0 or 1. The texts may have halves of pairs, each in three bytes.
func Compare(x, y []byte, options Options) (int, error) {
	if !isASCII(x) || !isASCII(y) {
		if options &^= sharedDigit; bytes.ContainsFunc(commonPrefix(x, y), mayBeDigit) {
			options |= sharedDigit
		}
		x, y = decompose(x), decompose(y)
		if isDoubtful(x, options) || isDoubtful(y, options) {
			if order, err := compareLetters(x, y, options); err != nil || order != 0 || options.sensitivity() == Letters {
				return order, err
			}
			if err := checkAccents(x, y, options); err != nil {
				return 0, err
			}
		}
	}
	pool := collators[options.sensitivity()]
	collator := pool.Get().(*collate.Collator)
	defer pool.Put(collator)
	return collator.Compare(respell(x, options), respell(y, options)), nil
}

// A weight ranks a letter. The library's are spaced out, so that others fit between them.
type weight uint32

const spacing, lastWeight weight = 256, math.MaxUint32

// A place is where a letter lies in the order: at one weight, or in doubt, anywhere from one to another.
type place struct {
	least, most weight
	text        string // what is in doubt
}

// compareLetters leaves accents and case aside.
func compareLetters(x, y []byte, options Options) (int, error) {
	var end place
	xs, ys := append(placesIn(x, options), end), append(placesIn(y, options), end)
	for i := range min(len(xs), len(ys)) {
		switch a, b := xs[i], ys[i]; {
		case a == b:
		case a.most < b.least || b.most < a.least:
			return cmp.Compare(a.least, b.least), nil
		default:
			return 0, errUnplaced(slices.Max([]rune(a.text + b.text)))
		}
	}
	return 0, nil
}

func placesIn(text []byte, options Options) (places []place) {
	for text = bytes.Map(standIn, text); len(text) > 0; {
		start, doubt := firstDoubt(text, options)
		for _, w := range weightsOf(respell(text[:start], options)) {
			places = append(places, place{least: w, most: w})
		}
		switch text = text[start+len(doubt.text):]; {
		case doubt.least < doubt.most:
			places = append(places, doubt)
		case doubt.text != "": // its place is exact, so no error should name it
			places = append(places, place{least: doubt.least, most: doubt.most})
		}
	}
	return places
}

// weightsOf reads the library's key, in which a weight takes two bytes, or three if the first has its top bit set.
func weightsOf(text []byte) (weights []weight) {
	if len(text) == 0 {
		return nil
	}
	collator := collators[Letters].Get().(*collate.Collator)
	defer collators[Letters].Put(collator)
	for key := collator.Key(new(collate.Buffer), text); len(key) > 0; {
		const long = 0x80
		w, size := weight(key[0]&^long)<<8|weight(key[1]), 2
		if key[0]&long != 0 {
			w, size = w<<8|weight(key[2]), 3
		}
		weights, key = append(weights, spacing*w), key[size:]
	}
	return weights
}

// checkAccents refuses texts of the same letters if a doubtful accent or variant is on or after the first letter at which they differ.
func checkAccents(x, y []byte, options Options) error {
	xs, ys := bytes.Runes(x), bytes.Runes(y)
	if slices.Equal(xs, ys) {
		return nil
	}
	same := len(commonPrefix(xs, ys))
	for same > 0 && (mayBeMark(xs[same-1]) || isAccentInDoubt(xs[same-1])) {
		same--
	}
	xs, ys = xs[same:], ys[same:]
	if doubts := only(isAccentInDoubt, slices.Concat(xs, ys)); len(doubts) > 0 {
		return errUnplaced(slices.Max(doubts))
	}
	// The library ranks the later parts of a ligature otherwise than Node, which shows only beside another styled letter.
	xs, ys = only(isStyled, xs), only(isStyled, ys)
	if doubts := only(isLigature, slices.Concat(xs, ys)); options.sensitivity() == Variants && len(doubts) > 0 && len(xs) > 0 && len(ys) > 0 && !slices.Equal(xs, ys) {
		return errUnplaced(slices.Max(doubts))
	}
	return nil
}

func commonPrefix[T comparable](x, y []T) []T {
	n := 0
	for n < min(len(x), len(y)) && x[n] == y[n] {
		n++
	}
	return x[:n]
}

func only(wanted func(rune) bool, text []rune) []rune {
	return slices.DeleteFunc(slices.Clone(text), func(r rune) bool { return !wanted(r) })
}

func errUnplaced(r rune) error {
	return fmt.Errorf("the order turns on %#U, whose exact place is not known here", r)
}
