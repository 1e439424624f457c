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
	Write("gone", guest.NoPlayers, typed.Handler(gone)).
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

// A Verdict brings a stake's goods: the item with its level and all else, which only inventories look into.
type Verdict struct {
	OK    bool      `json:"ok"`
	Goods typed.Raw `json:"goods"`
}

type Parcel struct {
	Stake
	Goods typed.Raw `json:"goods,omitempty"`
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
func tell(c *guest.Call, player, method string, stake Stake, goods typed.Raw) {
	c.SendOr(strings.TrimSuffix(c.Function(), "trade")+"inventory", player, method, typed.JSON(Parcel{stake, goods}), "gone")
}

func speaksFor(c *guest.Call, player string) bool {
	return c.Caller().Kind != guest.Player || c.Caller().ID == player
}

// valid refuses now whatever could make a message fail once a stake is held.
func (s Stake) valid() bool {
	return s.N >= 1 && s.Player != "" && max(len(s.Player), len(s.Item)) <= 512
}

func offer(c *guest.Call, t Trade) (Trade, error) {
	if _, taken := c.Get("trade"); taken || !speaksFor(c, t.Give.Player) || !t.Give.valid() || !t.Want.valid() {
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
	tell(c, t.Give.Player, "escrow", t.Give, nil)
	return enter(c, t, "collecting")
}

func staked(c *guest.Call, verdict Verdict) (Trade, error) {
	t, _ := typed.Get[Trade](c, "trade")
	held, _ := c.Get("held")
	switch {
	case t.State == "collecting" && verdict.OK:
		c.Put("held", verdict.Goods)
		tell(c, t.Want.Player, "escrow", t.Want, nil)
		return enter(c, t, "paying")
	case t.State == "paying" && verdict.OK:
		tell(c, t.Want.Player, "grant", t.Give, held)
		tell(c, t.Give.Player, "grant", t.Want, verdict.Goods)
		return enter(c, t, "done")
	case t.State == "paying":
		tell(c, t.Give.Player, "grant", t.Give, held)
	}
	return enter(c, t, "refused")
}

// gone takes back a message to an erased player, who has no stake to give. What it was due is erased with it.
func gone(c *guest.Call, message typed.Returned[Parcel]) (Trade, error) {
	if message.Method == "escrow" {
		return staked(c, Verdict{})
	}
	return get(c, typed.None{})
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
