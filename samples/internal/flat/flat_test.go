package flat

import (
	"bytes"
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"tagalong/guest"
)

var surrogate = regexp.MustCompile(`\\u[dD][89a-fA-F]`)

// FuzzParse holds Parse to encoding/json, except that Parse refuses broken Unicode and deep nesting.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{
		``, ` null `, `{}`, "\uFEFF{\r\n\"a\":1}\r\n", `{"a":"b","a":-0.5e+3}`, `{"n":9223372036854775808}`, `{"n":01}`, `{"a":1,}`, `[]`, `{}x`, "{}\x00",
		`{"\u00e9\/":"\ud83c\udfee\b\"\u0000"}`, `{"a":"\ud83c"}`, `{"a":"\u+123"}`, "{\"a\":\"\xff\"}", "{\"a\":\"\n\"}", `{"a":[{"b":[true,false,null]},[]]}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		got := Parse(text)
		if text = bytes.TrimPrefix(text, []byte("\uFEFF")); len(bytes.Trim(text, " \t\r\n")) == 0 {
			text = []byte("{}")
		}
		var want map[string]json.RawMessage
		err := json.Unmarshal(text, &want)
		if got.Err != nil {
			excused := !utf8.Valid(text) || strings.Contains(got.Err.Error(), "nesting") || surrogate.Match(text)
			if err == nil && !excused {
				t.Fatalf("refused %q: %v", text, got.Err)
			}
			return
		}
		if err != nil || !utf8.Valid(text) {
			t.Fatalf("accepted %q: %v", text, err)
		}
		for name, raw := range want {
			sameAsJSON(t, got, raw, func() string { return got.String(name) })
			sameAsJSON(t, got, raw, func() int64 { return got.Int(name) })
			var echoed string
			if err := json.Unmarshal(guest.AppendJSONString(nil, name), &echoed); err != nil || echoed != name {
				t.Fatalf("%q came back as %q: %v", name, echoed, err)
			}
		}
	})
}

func sameAsJSON[T comparable](t *testing.T, o *Object, raw []byte, read func() T) {
	var want *T
	fits := json.Unmarshal(raw, &want) == nil && want != nil
	o.Err = nil
	if got := read(); fits != (o.Err == nil) || fits && got != *want {
		t.Fatalf("%s gave %v, %v", raw, got, o.Err)
	}
}
