package main

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestEachFlawOfAFeedIsFound(t *testing.T) {
	now := time.Now()
	write := func(version uint64, keys ...storedKey) change {
		return change{Group: "g", Version: version, Keys: keys}
	}
	one, two, other := storedKey{Key: "n", Count: 1}, storedKey{Key: "n", Count: 2}, storedKey{Key: "other"}
	for name, c := range map[string]struct {
		changes []change
		sound   bool
	}{
		"a repeat, and a later write": {[]change{write(1, one), write(2, two), write(1, one), write(3, other)}, true},
		"a key that has ended":        {[]change{write(1, storedKey{Key: "lease", Expires: now.Add(-time.Second)}), write(2, two)}, true},
		"an import":                   {[]change{write(1, other), {Group: "g", Version: 2, Method: "$import", Reset: true, Keys: []storedKey{two}}}, true},
		"a missing write":             {changes: []change{write(2, two)}},
		"an early end":                {changes: []change{write(1, two)}},
		"an uncommitted write":        {changes: []change{write(1, two), write(1, one), write(2, two)}},
		"a wrong value":               {changes: []change{write(1, one), write(2, one)}},
		"a missing delete":            {changes: []change{write(1, other), write(2, two)}},
	} {
		f, err := feed{}, error(nil)
		for _, change := range c.changes {
			err = errors.Join(err, f.add(change))
		}
		if err = errors.Join(err, f.matches("g", write(2, two), now)); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheBankFindsEachFlawOfARequest(t *testing.T) {
	type request struct{ path, key, body, signed string }
	first := request{"/paid", "k1", `{"N":1}`, `{"N":1}`}
	for second, sound := range map[request]bool{
		first:                                    true,
		{"/paid", "k2", `{"N":2}`, `{"N":2}`}:    true,
		{"/paid", "k2", `{"N":1}`, `{"N":1}`}:    false,
		{"/paid", "k2", `{"N":3}`, `{"N":3}`}:    false,
		{"/paid", "k2", `{"N":2}`, `{"N":1}`}:    false,
		{"/reneged", "k2", `{"N":2}`, `{"N":2}`}: false,
	} {
		b := &bank{run: new(run)}
		for _, r := range []request{first, second} {
			sent := httptest.NewRequestWithContext(t.Context(), "POST", r.path, strings.NewReader(r.body))
			sent.Header.Set("Idempotency-Key", r.key)
			sent.Header.Set("Webhook-Signature", signature(sent.Header, []byte(r.signed)))
			b.ServeHTTP(httptest.NewRecorder(), sent)
		}
		if found := check(&b.record); (found[requests] == nil && found[inOrder] == nil) != sound {
			t.Errorf("%v: %v", second, found)
		}
	}
}
