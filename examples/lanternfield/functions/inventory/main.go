// The satchel. It takes the sample inventory's place and keeps its keys, but has a feed, of which the warehouse misses nothing.
package main

import (
	"errors"
	"fmt"
	"strings"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var inventory = guest.Define("inventory", guest.Strict).CompleteFeed("warehouse").
	Write("grant", guest.NoPlayers, typed.Handler(grant)).
	Write("deposit", guest.NoPlayers, typed.Handler(grant)).
	Write("escrow", guest.NoPlayers, typed.Handler(escrow)).
	Write("spend", guest.OwnPlayer, typed.Handler(spend)).
	Read("list", guest.OwnPlayer, typed.Handler(list))

const itemPrefix = "i/"

type amount struct {
	Item string `json:"item"`
	N    int64  `json:"n"`
}

type stake struct {
	Item   string `json:"item"`
	N      int64  `json:"n"`
	Expect string `json:"expect"`
}

type held struct {
	Count int64 `json:"count"`
}

type satchel struct {
	Items map[string]int64 `json:"items"`
}

func grant(c *guest.Call, a amount) (held, error) {
	if a.N < 0 {
		return held{}, errors.New("n can't be negative")
	}
	return held{c.Add(itemPrefix+a.Item, a.N)}, nil
}

func spend(c *guest.Call, a amount) (held, error) {
	if have := c.Count(itemPrefix + a.Item); a.N < 0 || a.N > have {
		return held{}, fmt.Errorf("can't spend %d of %q: only %d held", a.N, a.Item, have)
	}
	return held{c.Add(itemPrefix+a.Item, -a.N)}, nil
}

// escrow hands a stake to the trade that asks for it, or tells it that the stake isn't here.
func escrow(c *guest.Call, s stake) (typed.None, error) {
	function, trade, _ := strings.Cut(c.Caller().ID, "/")
	if _, err := spend(c, amount{s.Item, s.N}); err != nil {
		c.Send(function, trade, "refused", nil)
	} else {
		c.Add(itemPrefix+s.Expect, 0) // takes the room now, so that a full group can't refuse the deposit
		c.Send(function, trade, "funded", nil)
	}
	return typed.None{}, nil
}

func list(c *guest.Call, _ typed.None) (satchel, error) {
	all := satchel{map[string]int64{}}
	for key, n := range c.ScanCounts(itemPrefix) {
		all.Items[strings.TrimPrefix(key, itemPrefix)] = n
	}
	return all, nil
}

func main() {}
