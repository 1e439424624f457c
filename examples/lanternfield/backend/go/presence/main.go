// Who is where in one tile of the map.
package main

import (
	"encoding/json"
	"errors"
	"math"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("presence", guest.Causal).LocalKeys("player/").
	Write("update", guest.AnyPlayer, typed.Handler(update)).
	Write("leave", guest.AnyPlayer, typed.Handler(leave)).
	Read("around", guest.AnyPlayer, typed.Handler(around)).
	Read("everyone", guest.AnyPlayer, typed.Handler(everyone)).
	Read("nearby", guest.AnyPlayer, typed.Handler(nearby))

type Position struct {
	Player string  `json:"player"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
}

type Players struct {
	Players []Position `json:"players"`
}

type Page struct {
	Limit int `json:"limit"`
}

// key lets a player speak only for itself.
func key(c *guest.Call, in *Position) string {
	if caller := c.Caller(); caller.Kind == guest.Player {
		in.Player = caller.ID
	}
	return "player/" + in.Player
}

func update(c *guest.Call, in Position) (typed.None, error) {
	if math.Abs(in.Lat) > 90 || math.Abs(in.Lon) > 180 {
		return typed.None{}, errors.New("lat and lon must be a place, in degrees")
	}
	name := key(c, &in)
	c.PutFor(name, typed.JSON(in), 10*time.Minute)
	return typed.None{}, nil
}

func leave(c *guest.Call, in Position) (typed.None, error) {
	c.Delete(key(c, &in))
	return typed.None{}, nil
}

// around gives the nearest 50 within 200 m, nearest first.
func around(c *guest.Call, here Position) (Players, error) {
	return Players{typed.List[Position](c.Nearest("player/", here.Lat, here.Lon, 200, 50))}, nil
}

// everyone gives all within 200 m. It decodes every position, so its cost grows with the crowd: don't copy it.
func everyone(c *guest.Call, here Position) (Players, error) {
	const metresPerDegree = 111_195
	squeeze := math.Cos(here.Lat * math.Pi / 180)
	found := Players{Players: []Position{}}
	for _, value := range c.Scan("player/") {
		var p Position
		if err := json.Unmarshal(value, &p); err != nil {
			return found, err
		}
		if math.Hypot(p.Lat-here.Lat, (p.Lon-here.Lon)*squeeze)*metresPerDegree <= 200 {
			found.Players = append(found.Players, p)
		}
	}
	return found, nil
}

func nearby(c *guest.Call, page Page) (Players, error) {
	found := Players{Players: []Position{}}
	for _, value := range c.ScanFrom("player/", "", page.Limit) {
		var p Position
		if err := json.Unmarshal(value, &p); err != nil {
			return found, err
		}
		found.Players = append(found.Players, p)
	}
	return found, nil
}

func main() {}
