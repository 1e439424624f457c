package strictjson

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"
)

type order struct {
	Item  string          `json:"item"`
	Count int8            `json:"count,omitempty"`
	Share *float64        `json:"share"`
	At    time.Time       `json:"at"`
	Parts []order         `json:"parts"`
	Tags  map[string]bool `json:"tags"`
	Raw   json.RawMessage `json:"raw"`
	Bytes []byte          `json:"bytes"`
}

var misreadable = map[string]string{
	"{\n\"item\": \"a\",\n\"item\": \"b\"}":           `line 3: the field "item" is repeated`,
	"{\"parts\": [\n{\"item\": \"a\", \"Item\": 1}]}": `line 2: the field "Item" is repeated`,
	"{\"tags\": {\"a\": true,\n\"a\": false}}":        `line 2: the field "a" is repeated`,
	"{\"raw\": {\"a\": 1,\r\n\"a\": 2}}":              `line 2: the field "a" is repeated`,
	"{\n\n\"iten\": 1}":                               `line 3: there is no field "iten": use item, count, share`,
	"{\"parts\": [{},\n{\"count\": \"1\"}]}":          `line 2: "parts/1/count" must be a whole number`,
	"{\"count\":\n1.5}":                               `line 2: "count" must be a whole number`,
	`{"count": 300}`:                                  `line 1: "count" must be a whole number of up to 8 bits`,
	`{"share": "half"}`:                               `"share" must be a number`,
	`{"parts": {}}`:                                   `"parts" must be a list`,
	`{"at": 5}`:                                       `line 1: "at"`,
	"\n{\"at\": \"noon\"}":                            `line 2: "at": parsing time`,
	`[]`:                                              `the value must be an object`,
	"{\n\"item\": \"a\",\n}":                          `invalid character`,
	"{\n\"item\": \"a\"\n":                            `line 3: unexpected EOF`,
	"{}\n{}":                                          `line 2: invalid character '{' after top-level value`,
	"{\n\"item\": \"\xff\"}":                          `line 2: invalid UTF-8`,
	`{"item": "\ud800"}`:                              `line 1: invalid surrogate`,
	"":                                                `line 1: unexpected EOF`,
}

func TestWhatCouldBeMisreadIsRefusedWithItsLine(t *testing.T) {
	for text, want := range misreadable {
		if err := Decode([]byte(text), new(order)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", text, err, want)
		}
	}
}

func FuzzWhatIsTakenMeansWhatItAlwaysDid(f *testing.F) {
	for text := range misreadable {
		f.Add(text)
	}
	f.Add("\uFEFF" + `{"ITEM": "a", "count": null, "share": 0, "at": "2030-01-01T00:00:00Z", "parts": [{}], "raw": [1], "bytes": "AA=="}`)
	f.Fuzz(func(t *testing.T, text string) {
		got, want := order{Count: 7}, order{Count: 7}
		if err := Decode([]byte(text), &got); err != nil {
			if !strings.HasPrefix(err.Error(), "line ") {
				t.Errorf("%v names no line", err)
			}
		} else if err := json.Unmarshal([]byte(strings.TrimPrefix(text, "\uFEFF")), &want); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v and %v", got, want, err)
		}
	})
}
