package archives

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAnEditedDumpLosesNoKeySilently(t *testing.T) {
	for entry, want := range map[string]string{
		`{"value": "1"}`:              `line 3: "keys/1": the entry has no "key"`,
		`{"key": null, "value": "1"}`: `line 3: "keys/1": the entry has no "key"`,
		`null`:                        `line 3: "keys/1": the entry has no "key"`,
		`{"key": "b", "value": "1", "key": "c", "value": "2"}`: `line 3: the field "key" is repeated`,
		`{"key": "b", "valeu": "1"}`:                           `line 3: there is no field "valeu": use value, count`,
		`{"key": "b", "value": 1}`:                             `line 3: "keys/1/value": "1" is neither a string nor`,
	} {
		_, err := ParseContents([]byte("{\"keys\": [\n{\"key\": \"a\", \"count\": 1},\n" + entry + "\n]}"))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %s", entry, err, want)
		}
	}
}

func TestADumpIsReadAsItWasPrinted(t *testing.T) {
	for _, dump := range []string{
		`{"version":0}`, `{"version":0,"keys":[]}`,
		`{"consistency":"strict","version":3,"keys":[{"key":"","value":""},{"key":{"base64":"/w=="},"count":0}],"timers":[]}`,
	} {
		contents, err := ParseContents([]byte(dump))
		if again, _ := json.Marshal(contents); err != nil || string(again) != dump {
			t.Errorf("%s gives %s and %v", dump, again, err)
		}
	}
}
