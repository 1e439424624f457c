package bindings

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf16"
)

var (
	namespaceName = regexp.MustCompile(`^[\pL_][\pL\d_]*(\.[\pL_][\pL\d_]*)*$`)
	word          = regexp.MustCompile(`[\pL\d]+`)
)

// pascal makes a C# name of any text. It can't be a keyword, since it begins with no small letter.
func pascal(text string) string {
	text = strings.Map(func(r rune) rune {
		if r > 0xffff { // which no name may have
			return ' '
		}
		return r
	}, text)
	var name []rune
	for _, part := range word.FindAllString(text, -1) {
		letters := []rune(part)
		name = append(append(name, unicode.ToUpper(letters[0])), letters[1:]...)
	}
	if len(name) == 0 || unicode.IsDigit(name[0]) {
		return "_" + string(name)
	}
	return string(name)
}

// parameter names the one that sets a property. The @ lets it be a keyword.
func parameter(property string) string {
	letters := []rune(property)
	return "@" + string(unicode.ToLower(letters[0])) + string(letters[1:])
}

// A scope holds the names that are taken in a class or a namespace.
type scope map[string]bool

// classScope begins with those that a class has before it declares any.
func classScope(class string) scope {
	s := scope{}
	for _, name := range []string{class, "Equals", "Finalize", "GetHashCode", "GetType", "MemberwiseClone", "ReferenceEquals", "ToString"} {
		s[name] = true
	}
	return s
}

// take adds underscores to a name until it is free.
func (s scope) take(name string) string {
	for s[name] {
		name += "_"
	}
	s[name] = true
	return name
}

// quote gives a C# literal in ASCII, which is also safe in a comment's XML.
func quote(text string) string {
	var literal strings.Builder
	for _, unit := range utf16.Encode([]rune(text)) {
		if unit < ' ' || unit > '~' || strings.ContainsRune(`"\<>&`, rune(unit)) {
			fmt.Fprintf(&literal, `\u%04x`, unit)
		} else {
			literal.WriteByte(byte(unit))
		}
	}
	return `"` + literal.String() + `"`
}
