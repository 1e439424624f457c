// A boss is one strict group that a crowd hits at once. Exactly one blow kills it, and everyone who struck is paid once.
package main

import (
	"errors"
	"strings"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("boss", guest.Strict).
	Write("summon", guest.NoPlayers, typed.Handler(summon)).
	Write("hit", guest.AnyPlayer, typed.Handler(hit)).
	Read("look", guest.AnyPlayer, typed.Handler(look)).
	Write("drop", guest.NoPlayers, drop).
	Write("pay", guest.NoPlayers, typed.Handler(pay))

const (
	hardestBlow = 100
	owedPrefix  = "owed/"
	paidAtOnce  = 100 // a call may send only so much, and a crowd may be any size
)

// Boss is what players see of one.
type Boss struct {
	Health int64  `json:"health"`
	Slayer string `json:"slayer,omitempty"`
}

// A Blow does no damage to a boss that is already dead.
type Blow struct {
	Damage int64 `json:"damage"`
	Health int64 `json:"health"`
}

func summon(c *guest.Call, in Boss) (Boss, error) {
	if _, summoned := c.Get("health"); summoned || in.Health <= 0 {
		return Boss{}, errors.New("a boss is summoned once, with some health")
	}
	return Boss{Health: c.Add("health", in.Health)}, nil
}

func hit(c *guest.Call, _ typed.None) (Blow, error) {
	if c.Caller().Kind != guest.Player {
		return Blow{}, errors.New("only a player can strike")
	}
	damage := min(1+c.Rand().Int64N(hardestBlow), c.Count("health"))
	if damage == 0 {
		return Blow{}, nil
	}
	c.Add(owedPrefix+c.Caller().ID, damage)
	health := c.Add("health", -damage)
	if health == 0 {
		c.Put("slayer", []byte(c.Caller().ID))
		c.After("pay", 0, "pay", nil)
	}
	return Blow{damage, health}, nil
}

func look(c *guest.Call, _ typed.None) (Boss, error) {
	slayer, _ := c.Get("slayer")
	return Boss{c.Count("health"), string(slayer)}, nil
}

// pay grants each player a coin for each point of damage, and calls itself until none is owed.
func pay(c *guest.Call, _ typed.None) (typed.None, error) {
	for key, owed := range c.ScanFrom(owedPrefix, "", paidAtOnce) {
		coins := map[string]any{"item": "coin of " + c.Group(), "n": guest.Counter(owed)}
		c.SendOr("inventory", strings.TrimPrefix(key, owedPrefix), "grant", typed.JSON(coins), "drop")
		c.Delete(key)
		c.After("pay", 0, "pay", nil)
	}
	return typed.None{}, nil
}

// drop takes back a message to an erased player.
func drop(*guest.Call) ([]byte, error) { return nil, nil }

func main() {}
