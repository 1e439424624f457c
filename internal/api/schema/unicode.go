package schema

import (
	"regexp"
	"slices"
	"unicode/utf8"
)

// escape matches a pair of surrogates, a lone one, which it captures, or the start of any other escape.
var escape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

// IsUnicode reports whether a JSON text's strings can be read exactly.
// encoding/json turns bad UTF-8 and lone surrogates into U+FFFD, and so distinct names into one.
func IsUnicode(text []byte) bool {
	return utf8.Valid(text) && !slices.ContainsFunc(escape.FindAllSubmatch(text, -1), func(m [][]byte) bool { return m[1] != nil })
}
