// One trade between two inventories. It collects each side's stake in turn, and then hands them on, or back.
package main

import (
	"errors"
	"strings"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("trade", guest.Strict).Lifespan(time.Hour).
	Write("offer", guest.AnyPlayer, typed.Handler(offer)).
	Write("accept", guest.AnyPlayer, typed.Handler(accept)).
	Write("staked", guest.NoPlayers, typed.Handler(staked)).
	Write("lapse", guest.NoPlayers, typed.Handler(lapse)).
	Read("get", guest.AnyPlayer, typed.Handler(get))

type Stake struct {
	Player string `json:"player"`
	Item   string `json:"item"`
	N      int64  `json:"n"`
}

type Trade struct {
	Give  Stake  `json:"give"`
	Want  Stake  `json:"want"`
	State string `json:"state"` // offered, then collecting and paying, then done, refused or lapsed
}

type Verdict struct {
	OK bool `json:"ok"`
}

func get(c *guest.Call, _ typed.None) (Trade, error) {
	t, _ := typed.Get[Trade](c, "trade")
	return t, nil
}

func enter(c *guest.Call, t Trade, state string) (Trade, error) {
	t.State = state
	c.Put("trade", typed.JSON(t))
	return t, nil
}

// tell sends to the inventory that is deployed beside this function.
func tell(c *guest.Call, player, method string, stake Stake) {
	c.Send(strings.TrimSuffix(c.Function(), "trade")+"inventory", player, method, typed.JSON(stake))
}

func speaksFor(c *guest.Call, player string) bool {
	return c.Caller().Kind != guest.Player || c.Caller().ID == player
}

func offer(c *guest.Call, t Trade) (Trade, error) {
	if _, taken := c.Get("trade"); taken || !speaksFor(c, t.Give.Player) || t.Give.N < 1 || t.Want.N < 1 {
		return t, errors.New("that can't be offered")
	}
	c.After("lapse", 5*time.Minute, "lapse", nil)
	return enter(c, t, "offered")
}

func accept(c *guest.Call, _ typed.None) (Trade, error) {
	t, _ := typed.Get[Trade](c, "trade")
	if t.State != "offered" || !speaksFor(c, t.Want.Player) {
		return t, errors.New("there is no such offer")
	}
	tell(c, t.Give.Player, "escrow", t.Give)
	return enter(c, t, "collecting")
}

func staked(c *guest.Call, verdict Verdict) (Trade, error) {
	t, _ := typed.Get[Trade](c, "trade")
	switch {
	case t.State == "collecting" && verdict.OK:
		tell(c, t.Want.Player, "escrow", t.Want)
		return enter(c, t, "paying")
	case t.State == "paying" && verdict.OK:
		tell(c, t.Want.Player, "grant", t.Give)
		tell(c, t.Give.Player, "grant", t.Want)
		return enter(c, t, "done")
	case t.State == "paying":
		tell(c, t.Give.Player, "grant", t.Give)
	}
	return enter(c, t, "refused")
}

func lapse(c *guest.Call, _ typed.None) (Trade, error) {
	t, _ := typed.Get[Trade](c, "trade")
	switch t.State {
	case "offered":
		return enter(c, t, "lapsed")
	case "collecting", "paying": // a stake is on its way, and a timer keeps the trade from ending
		c.After("lapse", 5*time.Minute, "lapse", nil)
	}
	return t, nil
}

func main() {}
