// A boss that a crowd hits and watches.
package main

import (
	"errors"
	"strings"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("boss", guest.Strict).
	Write("hit", guest.AnyPlayer, typed.Handler(hit)).
	Read("state", guest.AnyPlayer, typed.Handler(state))

const fullHealth = 1_000_000_000

type Damage struct {
	Player string `json:"player"`
	N      int64  `json:"n"`
}

type Health struct {
	Health int64 `json:"health"`
}

type Fight struct {
	Health int64    `json:"health"`
	Top    []Damage `json:"top"`
}

func hit(c *guest.Call, in Damage) (Health, error) {
	if in.N < 1 || in.N > 100 {
		return Health{}, errors.New("a hit does from 1 to 100")
	}
	if caller := c.Caller(); caller.Kind == guest.Player {
		in.Player = caller.ID
	}
	c.Add("by/"+in.Player, in.N)
	return Health{fullHealth - c.Add("damage", in.N)}, nil
}

func state(c *guest.Call, _ typed.None) (Fight, error) {
	fight := Fight{fullHealth - c.Count("damage"), []Damage{}}
	for key, n := range c.Top("by/", 5) {
		fight.Top = append(fight.Top, Damage{strings.TrimPrefix(key, "by/"), n})
	}
	return fight, nil
}

func main() {}
