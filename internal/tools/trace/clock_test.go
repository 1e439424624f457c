package trace

import (
	"fmt"
	"strings"
	"testing"
)

func TestATimeIsReadRightlyOrRefused(t *testing.T) {
	for _, test := range []struct{ header, times, want string }{
		{"time (minutes)", "0,10", "spans 10m0s"},
		{"time (Hours)", "0,1", "spans 1h0m0s"},
		{"time [msec]", "0,9000", "spans 9s"},
		{"time (unix)", "1700000000,1700000009", "spans 9s"},
		{"time (ticks)", "0,9", `unit "ticks"`},
		{"time", "23:59:00,23:59:50,00:00:30", "midnight"},
		{"time", "13:00:00,12:30:00,00:30:00,01:00:00", "spans"},
		{"time", "2026-03-29 01:59:00 CET,2026-03-29 03:01:00 CEST", "zone CEST"},
		{"time", "2026-03-29 01:57:00 CET,2026-03-29 01:59:00 CET", "spans 2m0s"},
		{"time", "2026-03-29 00:59:00 +0000 WET,2026-03-29 02:01:00 +0100 WEST", "spans 2m0s"},
	} {
		text := "player," + test.header + ",lat,lon\n"
		for i, at := range strings.Split(test.times, ",") {
			text += fmt.Sprintf("ana,%s,52.50%d,13.4\n", at, i)
		}
		read, err := Read(strings.NewReader(text), Options{})
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint("spans ", read.Span())
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("%s: %s: got %s, want %s", test.header, test.times, got, test.want)
		}
	}
}
