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

func TestAFullFeedHoldsUpOnlyAFunctionThatMustMissNothing(t *testing.T) {
	find := func(c *guest.Call) ([]byte, error) {
		if c.Add("coins", 1); len(c.Argument()) > 0 {
			c.After("later", time.Minute, "find", nil)
		}
		return nil, nil
	}
	recent := guest.Define("recent bag", guest.Strict).Feed().Write("find", guest.AnyPlayer, find)
	complete := guest.Define("complete bag", guest.Strict).CompleteFeed("warehouse").Write("find", guest.AnyPlayer, find)
	w := guesttest.New(t, recent, complete)
	w.Want("complete bag/ann", "find", "and later", "")
	w.FillFeed("recent bag")
	drain := w.FillFeed("complete bag")
	w.Want("recent bag/ann", "find", "", "")
	w.Advance(time.Hour)
	if _, err := w.Call("complete bag/ann", "find", ""); !errors.Is(err, guesttest.ErrFeedFull) || len(w.Changes("complete bag")) != 1 {
		t.Errorf("a write gives %v, and the feed has %v", err, w.Changes("complete bag"))
	}
	if drain(); len(w.Changes("complete bag")) != 2 {
		t.Errorf("once the timer can ring, the feed has %v", w.Changes("complete bag"))
	}
}
