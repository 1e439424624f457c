package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestCounters(t *testing.T) {
	c, dir := up(t), scaffold(t, "counters")
	edit(t, dir, "testdata/counters.go", "", "")
	c.Must("deploy", dir)
	stories(t, c,
		story{"puts and adds mix rightly or not at all", putsAndAddsMix}, story{"a watch sees a counter end", watchSeesAnEnd},
		story{"a cut-off site lets counters end, and takes none", countersAtACutOffSite},
	)
}

func wantGot(t *testing.T, r localtest.Response, want string) {
	t.Helper()
	if !strings.HasPrefix(r.Body, `{"got":`+want+`,`) {
		t.Errorf("got %v, want %s", r, want)
	}
}

func putsAndAddsMix(t *testing.T, c *localtest.Cluster) {
	for _, level := range levels {
		group := "counters/mixed-" + level
		c.Create("e1", group, level)
		call := func(method, argument string) localtest.Response { return c.Insist("e1", group, method, argument) }
		call("put", `{"key":"number","value":"12345678"}`)
		wantGot(t, call("add", `{"key":"number","n":1}`), "12345679")
		localtest.Eventually(t, func() error { // a bounded read may lag
			if r := call("get", `{"key":"number"}`); !strings.Contains(r.Body, `"12345679"`) {
				return fmt.Errorf("%s gets %v", group, r)
			}
			return nil
		})
		for _, value := range []string{`lantern`, `lanterns`, `\u0000\u0000\u0000\u0000\u0000\u0000\u0000\u0005`} {
			call("put", `{"key":"text","value":"`+value+`"}`)
			r := call("add", `{"key":"text","n":1}`)
			if wantRefusal(t, r, http.StatusUnprocessableEntity, "function_error"); !strings.Contains(r.Detail, `"text": it holds a value`) {
				t.Errorf("the refusal doesn't name its cause: %v", r)
			}
		}
		for _, method := range []string{"count", "sum"} {
			localtest.Eventually(t, func() error {
				if r := call(method, `{"key":"text"}`); !strings.Contains(r.Detail, `can't count "text"`) {
					return fmt.Errorf("%s of a value in %s gives %v", method, group, r)
				}
				return nil
			})
		}
	}
}

func watchSeesAnEnd(t *testing.T, c *localtest.Cluster) {
	const group = "counters/watched"
	c.Create("e1", group, "strict")
	hit := c.MustCall("e1", group, "hit", `{"key":"k","n":5,"lastsMs":500}`)
	r := c.Insist("e2", group, "count", countIt, append(within(20_000), "Tagalong-After", hit.Header.Get("Tagalong-Version"))...)
	if wantGot(t, r, "0"); r.Number("Tagalong-Version") <= hit.Number("Tagalong-Version") {
		t.Errorf("the watch ran out at version %d", r.Number("Tagalong-Version"))
	}
}

func countersAtACutOffSite(t *testing.T, c *localtest.Cluster) {
	const window, pot = "counters/window", "kv/pot"
	for _, group := range []string{window, pot} {
		c.Create("r2", group, "causal")
		keepOnRegionals(t, c, group)
		awaitCopy(t, c, group, "e1")
	}
	c.MustCall("r2", pot, "add", `{"key":"k","n":10}`)
	awaitCount(t, c, pot, 10, "e1", "r2")

	first := c.MustCall("e1", window, "hit", `{"key":"k","n":1,"lastsMs":3000}`)
	c.Fault("partition", "e1")
	localtest.Eventually(t, func() error {
		r := c.MustCall("e1", window, "count", countIt, first.Session()...)
		if ended := r.Int("now") >= first.Int("now")+3000; ended != (r.Int("got") == 0) {
			t.Fatalf("a counter for 3 s began with %v, and then gave %v", first, r)
		} else if !ended {
			return fmt.Errorf("it has yet to end: %v", r)
		}
		return nil
	})
	for _, method := range []string{"take", "add"} {
		refused := c.Call("e1", pot, method, addOne)
		if wantRefusal(t, refused, http.StatusServiceUnavailable, "no_quorum"); refused.Applied != "no" {
			t.Errorf("the cut-off site is in doubt: %v", refused)
		}
	}
	wantJSON(t, c.MustCall("r2", pot, "take", countIt), `{"count":10}`)
	seven := c.MustCall("r2", pot, "add", `{"key":"k","n":7}`)
	c.Fault("heal")

	wantJSON(t, c.MustCall("e1", pot, "count", countIt, seven.Session()...), `{"count":7}`)
	wantGot(t, c.MustCall("r2", window, "count", countIt, first.Session()...), "0")
}
