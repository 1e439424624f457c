// A field is one square of the map and the lanterns on it. It is strict, so each lantern goes to one player.
package main

import (
	"errors"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
	"time"

	"tagalong/examples/lanternfield/season"
	"tagalong/guest"
	"tagalong/guest/typed"
)

var field = guest.Define("field", guest.Strict).
	Read("lanterns", guest.AnyPlayer, typed.Handler(lanterns)).
	Write("take", guest.AnyPlayer, typed.Handler(take)).
	Write("drop", guest.NoPlayers, drop).
	Write("relight", guest.NoPlayers, typed.Handler(relight))

const (
	blocks       = 16 // along each side
	spots        = 64
	relightAfter = time.Minute
)

var colours = []string{"amber", "amber", "jade", "rose"}

// A Lantern hangs at a street corner, counted in blocks from the field's north-west corner.
type Lantern struct {
	Spot   int    `json:"spot"`
	East   int    `json:"east"`
	South  int    `json:"south"`
	Colour string `json:"colour"`
}

// A Claim names a lantern, and the team that scores for it.
type Claim struct {
	Spot int    `json:"spot"`
	Team string `json:"team"`
}

// hang places a field's lanterns by its name alone, so only those that are taken need storing.
func hang(name string) []Lantern {
	seed := fnv.New64a()
	_, _ = seed.Write([]byte(name))
	dice := rand.New(rand.NewPCG(seed.Sum64(), 0))
	all := make([]Lantern, spots)
	for spot, corner := range dice.Perm(blocks * blocks)[:spots] {
		all[spot] = Lantern{spot, corner % blocks, corner / blocks, colours[dice.IntN(len(colours))]}
	}
	return all
}

func takenKey(spot int) string { return "taken/" + strconv.Itoa(spot) }

func lanterns(c *guest.Call, _ typed.None) ([]Lantern, error) {
	lit := []Lantern{}
	for _, lantern := range hang(c.Group()) {
		if _, taken := c.Get(takenKey(lantern.Spot)); !taken {
			lit = append(lit, lantern)
		}
	}
	return lit, nil
}

// take trusts the player's word on where it stands, which a real game would check.
func take(c *guest.Call, claim Claim) (Lantern, error) {
	switch _, taken := c.Get(takenKey(claim.Spot)); {
	case c.Caller().Kind != guest.Player:
		return Lantern{}, errors.New("only a player can take a lantern")
	case claim.Spot < 0 || claim.Spot >= spots:
		return Lantern{}, errors.New("no lantern hangs there")
	case claim.Team != "moths" && claim.Team != "fireflies":
		return Lantern{}, errors.New("the teams are moths and fireflies")
	case taken:
		return Lantern{}, errors.New("someone else was quicker")
	}
	lantern := hang(c.Group())[claim.Spot]
	// These five commit together, and each message arrives exactly once.
	c.Put(takenKey(claim.Spot), nil)
	c.After(takenKey(claim.Spot), relightAfter, "relight", typed.JSON(claim))
	c.SendOr("inventory", c.Caller().ID, "grant", typed.JSON(map[string]any{"item": lantern.Colour, "n": 1}), "drop")
	c.Send("score", claim.Team, "add", []byte(`{"n":1}`))
	c.Send("board", season.Shard(c.Caller().ID, c.Now()), "add", typed.JSON([]map[string]any{{"player": c.Caller().ID, "points": 1}}))
	return lantern, nil
}

func relight(c *guest.Call, claim Claim) (typed.None, error) {
	c.Delete(takenKey(claim.Spot))
	return typed.None{}, nil
}

// drop takes back a message to an erased player.
func drop(*guest.Call) ([]byte, error) { return nil, nil }

func main() {}
