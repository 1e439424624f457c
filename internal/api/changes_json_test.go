package api

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"tagalong/internal/service"
)

// fill sets every field, so that a new one can't be forgotten.
func fill(v reflect.Value, text string, n int64) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[time.Time]():
		if n != 0 {
			v.Set(reflect.ValueOf(time.UnixMilli(n % (1 << 44)).UTC()))
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), text, n)
		}
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), text, n)
		fill(v.Index(1), "", 0)
	case kind == reflect.Pointer:
		if n != 0 {
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem(), text, n)
		}
	case kind == reflect.String:
		v.SetString(text)
	case kind == reflect.Bool:
		v.SetBool(n%2 != 0)
	default:
		v.Set(reflect.ValueOf(n).Convert(v.Type()))
	}
}

func FuzzAPageIsWhatEncodingJSONGives(f *testing.F) {
	for i, text := range []string{"", "plain", "\"\\\x00\b\n\x7f<&>", "é\u2028🏮", "\xff\xc3", "a longer text, with its \" far on"} {
		f.Add(text, int64(i)<<60|1)
	}
	f.Fuzz(func(t *testing.T, text string, n int64) {
		var page service.ChangePage
		fill(reflect.ValueOf(&page).Elem(), text, n)
		if got, want := pageJSON(page), append(mustJSON(page), '\n'); string(got) != string(want) || !json.Valid(got) {
			t.Errorf("got\n%swant\n%s", got, want)
		}
	})
}
