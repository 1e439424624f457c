package flat

import (
	"errors"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

const maxDepth = 100

// scanner walks JSON. Its first error sticks, and moves it to the end.
type scanner struct {
	text string
	at   int
	err  error
}

func (s *scanner) fail(expected string) {
	if s.err == nil {
		s.err = errors.New("bad argument: expected " + expected + " at byte " + strconv.Itoa(s.at) + " of the JSON")
	}
	s.at = len(s.text)
}

func (s *scanner) skipByteOrderMark() { s.word("\uFEFF") }

// peek skips white space, and gives the next character, or zero at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.text); s.at++ {
		if b := s.text[s.at]; b != ' ' && b != '\n' && b != '\r' && b != '\t' {
			return b
		}
	}
	return 0
}

func (s *scanner) accept(b byte) bool {
	ok := s.at < len(s.text) && s.text[s.at] == b
	if ok {
		s.at++
	}
	return ok
}

func (s *scanner) punctuation(b byte) bool { return s.peek() == b && s.accept(b) }

func (s *scanner) expect(b byte) {
	if !s.punctuation(b) {
		s.fail("'" + string(rune(b)) + "'")
	}
}

func (s *scanner) word(word string) bool {
	ok := len(s.text)-s.at >= len(word) && s.text[s.at] == word[0] && s.text[s.at:s.at+len(word)] == word
	if ok {
		s.at += len(word)
	}
	return ok
}

// object appends its fields to keep, unless that is nil.
func (s *scanner) object(depth int, keep *[]field) {
	s.expect('{')
	if s.punctuation('}') {
		return
	}
	for more := true; more; more = s.punctuation(',') {
		name := s.string()
		s.expect(':')
		if kind, value := s.value(depth + 1); keep != nil {
			*keep = append(*keep, field{name, kind, value})
		}
	}
	s.expect('}')
}

func (s *scanner) array(depth int) {
	s.expect('[')
	if s.punctuation(']') {
		return
	}
	for more := true; more; more = s.punctuation(',') {
		s.value(depth + 1)
	}
	s.expect(']')
}

func (s *scanner) value(depth int) (kind byte, value string) {
	switch kind = s.peek(); {
	case depth > maxDepth:
		s.fail("less nesting")
	case kind == '"':
		return kind, s.string()
	case kind == '-' || kind >= '0' && kind <= '9':
		return '0', s.number()
	case kind == '{':
		s.object(depth, nil)
	case kind == '[':
		s.array(depth)
	case !s.word("null") && !s.word("true") && !s.word("false"):
		s.fail("a value")
	}
	return kind, ""
}

func (s *scanner) number() string {
	start := s.at
	if s.accept('-'); !s.accept('0') {
		s.digits()
	}
	if s.accept('.') {
		s.digits()
	}
	if s.accept('e') || s.accept('E') {
		_ = s.accept('+') || s.accept('-')
		s.digits()
	}
	return s.text[start:s.at]
}

func (s *scanner) digits() {
	start := s.at
	for s.at < len(s.text) && s.text[s.at] >= '0' && s.text[s.at] <= '9' {
		s.at++
	}
	if s.at == start {
		s.fail("a digit")
	}
}

// string refuses what isn't Unicode, since replacing it would make different keys equal.
func (s *scanner) string() string {
	s.expect('"')
	var decoded []byte
	for s.err == nil {
		rest, n, seen := s.text[s.at:], 0, byte(0)
		for ; n < len(rest) && rest[n] != '"' && rest[n] != '\\' && rest[n] >= ' '; n++ {
			seen |= rest[n]
		}
		if seen >= utf8.RuneSelf && !utf8.ValidString(rest[:n]) {
			s.fail("UTF-8")
			break
		}
		switch s.at += n; {
		case s.accept('\\'):
			decoded = utf8.AppendRune(append(decoded, rest[:n]...), s.escape())
		case !s.accept('"'):
			s.fail("the end of the string")
		case decoded == nil:
			return rest[:n]
		default:
			return string(append(decoded, rest[:n]...))
		}
	}
	return ""
}

func (s *scanner) escape() rune {
	const letters, meanings = `"\/bfnrt`, "\"\\/\b\f\n\r\t"
	for i := range len(letters) {
		if s.accept(letters[i]) {
			return rune(meanings[i])
		}
	}
	r := s.codeUnit()
	if utf16.IsSurrogate(r) {
		if !s.accept('\\') {
			s.fail("a surrogate pair")
		} else if r = utf16.DecodeRune(r, s.codeUnit()); r == utf8.RuneError {
			s.fail("a surrogate pair")
		}
	}
	return r
}

func (s *scanner) codeUnit() rune {
	if s.accept('u') && s.at+4 <= len(s.text) {
		if unit, err := strconv.ParseUint(s.text[s.at:s.at+4], 16, 16); err == nil {
			s.at += 4
			return rune(unit)
		}
	}
	s.fail("an escape")
	return 0
}
