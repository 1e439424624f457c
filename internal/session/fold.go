package session

import (
	"slices"
	"strings"
)

// keptApart is how many of a long list's latest tokens stay as they are, so that a restore between them is noticed.
const keptApart = 64

// NeedsFolding reports whether a list of tokens is too long for a call.
func NeedsFolding(text string) bool {
	return len(text) > maxBytes || strings.Count(text, ",") >= maxParts
}

// Fold merges the earlier tokens of a list, into one for each group that they are of. A client that can't read tokens
// has no other way to shorten its list than to have a call answered. A list that Fold can't read is given back as it is.
func Fold(text string) string {
	var (
		codec  Codec
		folded []Token
	)
	rest, count := text, strings.Count(text, ",")+1
	for range count - keptApart {
		var part string
		part, rest, _ = strings.Cut(rest, ",")
		part = demandOf(part)
		if part == "" {
			continue
		}
		t, ok := codec.decode(part)
		i := slices.IndexFunc(folded, func(f Token) bool { return f.Past.Born == t.Past.Born })
		if i < 0 {
			i, folded = len(folded), append(folded, Token{})
		}
		if folded[i].merge(t); !ok || len(folded) > keptApart || folded[i].Past.tooWide() {
			return text
		}
	}
	var all []string
	for i := range folded {
		all = append(all, codec.Format(&folded[i]))
	}
	return strings.Join(append(all, rest), ",")
}
