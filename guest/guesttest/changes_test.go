package guesttest_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func TestAFeedHasEveryWriteAndNothingElse(t *testing.T) {
	bag := guest.Define("fed bag", guest.Strict).Feed().
		Write("find", guest.AnyPlayer, func(c *guest.Call) ([]byte, error) {
			c.Add("coins", 5)
			c.PutFor("glow", []byte("on"), time.Minute)
			c.Delete("never there")
			return nil, nil
		}).
		Write("lose", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			if c.Delete("coins"); len(c.Argument()) > 0 {
				return nil, errors.New("refused")
			}
			return nil, nil
		}).
		Read("look", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, nil })
	w := guesttest.New(t, bag)
	_, _ = w.CallAs("ann", "fed bag/ann", "find", "")
	_, _ = w.Call("fed bag/ann", "lose", "no")
	w.Want("fed bag/ann", "look", "", "")
	w.Want("fed bag/ann", "lose", "", "")
	w.Advance(time.Hour)
	var got []string
	for _, c := range w.Changes("fed bag") {
		got = append(got, fmt.Sprintf("%s %d %s by %q: %v %v", c.Group, c.Version, c.Method, c.Caller.ID, c.Set, c.Deleted))
	}
	if want := []string{`ann 1 find by "ann": map[coins:5 glow:on] []`, `ann 2 lose by "": map[] [coins]`, `ann 3 $expire by "": map[] [glow]`}; !slices.Equal(got, want) {
		t.Errorf("the feed has %q", got)
	}
}
