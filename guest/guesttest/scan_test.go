package guesttest_test

import (
	"fmt"
	"testing"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

// pairUp has each waiting key delete the next, and add to the one after that.
func pairUp(scan func(c *guest.Call, visit func(key string, n int64))) func(*guest.Call) ([]byte, error) {
	name := func(i int64) string { return fmt.Sprintf("w/%03d", i) }
	return func(c *guest.Call) ([]byte, error) {
		for i := range int64(600) {
			c.Add(name(i), i)
		}
		var visited int64
		var err error
		scan(c, func(key string, n int64) {
			i := 2 * visited
			if want := i + min(i, 1)*1000; err == nil && (key != name(i) || n != want) {
				err = fmt.Errorf("met %s at %d, for %s at %d", key, n, name(i), want)
			}
			if c.Delete(name(i + 1)); i+2 < 600 {
				c.Add(name(i+2), 1000)
			}
			visited++
		})
		return fmt.Append(nil, visited), err
	}
}

var lobby = guest.Define("lobby", guest.Strict).
	Write("counts", guest.AnyPlayer, pairUp(func(c *guest.Call, visit func(string, int64)) {
		for key, n := range c.ScanCounts("w/") {
			visit(key, n)
		}
	})).
	Write("some", guest.AnyPlayer, pairUp(func(c *guest.Call, visit func(string, int64)) {
		for key, value := range c.ScanFrom("w/", "", 200) {
			visit(key, guest.Counter(value))
		}
	}))

func TestAScanShowsWhatTheCallHasDeletedAndChangedAheadOfIt(t *testing.T) {
	w := guesttest.New(t, lobby)
	w.Want("lobby/a", "counts", ``, "300")
	w.Want("lobby/b", "some", ``, "200")
}
