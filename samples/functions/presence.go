package main

import (
	"errors"
	"math"
	"time"

	"tagalong/guest"
	"tagalong/samples/internal/flat"
)

// Each player is one key, whose value is the rest of its entry in nearby's result.
var presence = guest.Define("presence", guest.Causal).LocalKeys(playerPrefix).
	Write("update", guest.AnyPlayer, method(update)).
	Write("leave", guest.AnyPlayer, method(leave)).
	Read("nearby", guest.AnyPlayer, method(nearby))

const (
	playerPrefix  = "p/"
	presenceLasts = 10 * time.Minute
)

func update(c *guest.Call, arg *flat.Object) ([]byte, error) {
	position := append(append(append(c.Buffer(64), `,"lat":`...), arg.Number("lat")...), `,"lon":`...)
	position = append(append(position, arg.Number("lon")...), '}')
	key, err := playerKey(c, arg)
	if err != nil {
		return nil, err
	}
	c.PutFor(key, position, presenceLasts)
	return empty, nil
}

func leave(c *guest.Call, arg *flat.Object) ([]byte, error) {
	key, err := playerKey(c, arg)
	if err != nil {
		return nil, err
	}
	c.Delete(key)
	return empty, nil
}

func playerKey(c *guest.Call, arg *flat.Object) (string, error) {
	player := arg.String("player")
	if arg.Err == nil && !actsFor(c, player) {
		return "", errors.New("a player may change only its own presence")
	}
	return c.Join(playerPrefix, player), arg.Err
}

// nearby lists the neighbourhood's players by name: all of them, if there is no limit.
func nearby(c *guest.Call, arg *flat.Object) ([]byte, error) {
	limit := math.MaxInt
	if arg.Has("limit") {
		limit = int(arg.Natural("limit"))
	}
	if arg.Err != nil {
		return nil, arg.Err
	}
	out, opening := buffer(c, `{"players":[`), `{"player":`
	for key, position := range c.ScanFrom(playerPrefix, "", limit) {
		out = append(guest.AppendJSONString(append(out, opening...), key[len(playerPrefix):]), position...)
		opening = `,{"player":`
	}
	return append(out, "]}"...), nil
}
