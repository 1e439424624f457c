package guesttest_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func TestQueriesSeeOwnWritesAndNoEndedKeys(t *testing.T) {
	show := func(c *guest.Call) (text []byte, _ error) {
		for key, n := range c.Top("n/", 2) {
			text = fmt.Append(text, key, "=", n, " ")
		}
		for key := range c.Nearest("p/", 52, 13, 200, 2) {
			text = fmt.Append(text, key, " ")
		}
		return fmt.Appendf(nil, "%q", text), nil
	}
	world := guesttest.New(t, guest.Define("ranks", guest.Strict).Read("show", guest.AnyPlayer, show).
		Write("fill", guest.AnyPlayer, func(c *guest.Call) ([]byte, error) {
			c.Add("n/a", 1)
			c.Add("n/b", 2)
			c.AddFor("n/c", 3, time.Minute)
			c.Put("p/a", []byte(`{"lat":52.001,"lon":13}`))
			c.Put("p/far", []byte(`{"lat":52.002,"lon":13}`))
			c.PutFor("p/c", []byte(`{"lat":52,"lon":13}`), time.Minute)
			return show(c)
		}))
	world.Want("ranks/g", "fill", "", `"n/c=3 n/b=2 p/c p/a "`)
	world.Advance(time.Minute)
	world.Want("ranks/g", "show", "", `"n/b=2 n/a=1 p/a "`)
}

func TestRanksFollowTheOrderOfTopAndBottom(t *testing.T) {
	world := guesttest.New(t, guest.Define("places", guest.Strict).Write("of", guest.AnyPlayer, func(c *guest.Call) ([]byte, error) {
		for key, count := range map[string]string{"n/a": "5", "n/b": "5", "n/c": "7", "n/d": "-1", "o": "9"} {
			c.Put(key, []byte(count))
		}
		return fmt.Appendf(nil, "[%d,%d]", c.Rank("n/", string(c.Argument())), c.RankFromBottom("n/", string(c.Argument()))), nil
	}))
	for key, want := range map[string]string{"n/a": "[2,2]", "n/b": "[3,3]", "n/c": "[1,4]", "n/d": "[4,1]", "n/none": "[0,0]"} {
		world.Want("places/g", "of", key, want)
	}
	if _, err := world.Call("places/g", "of", "a"); err == nil || !strings.Contains(err.Error(), "with its prefix") {
		t.Errorf("a key without its prefix gave %v", err)
	}
}

func TestAListBeginsAtAnyRankAndACountAtAnyScore(t *testing.T) {
	world := guesttest.New(t, guest.Define("lists", guest.Strict).Read("show", guest.AnyPlayer, func(c *guest.Call) ([]byte, error) {
		ahead := []int{c.CountAbove("n/", 5, ""), c.CountAbove("n/", 5, "n/ab"), c.CountBelow("n/", 7, "")}
		return fmt.Appendf(nil, `"%v %v %v"`, ahead, maps.Collect(c.TopFrom("n/", 3, 5)), maps.Collect(c.BottomFrom("n/", 2, 1))), nil
	}))
	if err := world.Seed("lists/g", map[string]string{"n/a": "5", "n/b": "5", "n/c": "7", "n/d": "-1", "o": "9"}, ""); err != nil {
		t.Fatal(err)
	}
	world.Want("lists/g", "show", "", `"[1 2 3] map[n/b:5 n/d:-1] map[n/a:5]"`)
}
