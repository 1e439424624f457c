package e2e

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/tools/localtest"
)

func TestDeadlinesAndConditions(t *testing.T) {
	c := up(t)
	c.Must("conditions", "--radio", "1s")
	if got := decode[call.Conditions](t, c.Must("conditions", "--outage-share", "0", "--json")); got != (call.Conditions{RadioMs: 1000}) {
		t.Errorf("the conditions are %+v", got)
	}
	wantFailure(t, c.Run("conditions", "--outage-share", "2"), "must be from 0 to 0.2")
	wantRefusal(t, c.Do("e1", "PUT", "/v1/conditions", `{"radio":1}`), 400, "bad_request")

	script := func(ms string) string {
		return filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
			define("script", { consistency: "strict", deadlineMs: `+ms+`, methods: { poke: write("any", () => 1) } });`))
	}
	wantFailure(t, c.Run("deploy", script("1"), "--name", "script"), "its deadline must be from 5ms to 10s")
	c.Must("deploy", script("10000"), "--name", "script")
	dir := scaffold(t, "program")
	edit(t, dir, filepath.Join(dir, "main.go"), "guest.Strict)", "guest.Strict).Deadline(10e9)")
	c.Must("deploy", dir)
	for _, d := range decode[schema.Functions](t, c.Do("e1", "GET", "/v1/functions", "").Body).Functions {
		if stated := d.Name == "script" || d.Name == "program"; stated != (d.Manifest.Deadline == 10*time.Second) {
			t.Errorf("%s has the deadline %v", d.Name, d.Manifest.Deadline)
		}
	}

	// A birth goes to the directory and back, which the radio leaves no time for unless the function's deadline counts.
	c.MustCall("e2", "script/g", "poke", `{}`)
	if metrics := c.Do("e2", "GET", "/metrics", "").Body; !regexp.MustCompile(`(?m)^tagalong_calls_on_time_total [1-9]`).MatchString(metrics) {
		t.Error("the call does not count as on time")
	}
}
