// A team's points. It takes the place of the sample score, to which any player may add anything.
package main

import (
	"tagalong/guest"
	"tagalong/guest/typed"
)

var score = guest.Define("score", guest.Bounded).
	Write("add", guest.NoPlayers, typed.Handler(add)).
	Read("get", guest.AnyPlayer, typed.Handler(get))

type points struct {
	N int64 `json:"n"`
}

type standing struct {
	Total int64 `json:"total"`
}

func add(c *guest.Call, p points) (standing, error) { return standing{c.Add("total", p.N)}, nil }

func get(c *guest.Call, _ typed.None) (standing, error) { return standing{c.Count("total")}, nil }

func main() {}
