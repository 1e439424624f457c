package players

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/api/schema"
)

func TestALimitOfZeroIsRefusedAndNullIsTheDefault(t *testing.T) {
	old := schema.Players{CallsPerSecond: 1, CallBurst: 1, GroupsPerHour: 1, GroupBurst: 1}
	for _, name := range []string{"calls_per_s", "call_burst", "groups_per_hour", "group_burst"} {
		for _, limit := range []string{"0", "-0", "-1"} {
			if s, err := (Update{name: json.RawMessage(limit)}).Merge(old); err == nil || !strings.Contains(err.Error(), name+`": it must be above 0`) {
				t.Errorf("%s of %s gives %+v and %v", name, limit, s, err)
			}
		}
		s, err := Update{name: json.RawMessage("null")}.Merge(old)
		if stored, _ := json.Marshal(s); err != nil || strings.Contains(string(stored), name) {
			t.Errorf("%s of null gives %s and %v", name, stored, err)
		}
	}
}

var typedOrigins = map[string]string{
	"https://play.example":        "https://play.example",
	" HTTPS://Play.Example:443/ ": "https://play.example",
	"https://play.example\u00a0":  "https://play.example",
	"http://play.example:80":      "http://play.example",
	"http://play.example:443/":    "http://play.example:443",
	"http://[::1]:8080":           "http://[::1]:8080",
	"https://*.play.example/":     "https://*.play.example",
	"http://localhost:*":          "http://localhost:*",
	"capacitor://localhost":       "capacitor://localhost",
	"*":                           "*",
	"null":                        "null",

	"": "", "play.example": "", "localhost:8080": "", "//play.example": "", "https://": "", "https://play.example/game": "",
	"https://ann@play.example": "", "https://a.example, https://b.example": "", "https://spél.example": "", "https://*.*.example": "",
}

func TestAnOriginIsSpelledAsBrowsersSendItOrRefused(t *testing.T) {
	for typed, want := range typedOrigins {
		if got, err := CleanOrigins([]string{typed}); strings.Join(got, "") != want || (err != nil) != (want == "") {
			t.Errorf("%q gives %q and %v, want %q", typed, got, err, want)
		}
	}
}

func FuzzACleanOriginStaysAsItIs(f *testing.F) {
	for typed := range typedOrigins {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		once, _ := CleanOrigins([]string{typed})
		if twice, err := CleanOrigins(once); err != nil || !slices.Equal(once, twice) {
			t.Errorf("%q becomes %q and %v", once, twice, err)
		}
	})
}
