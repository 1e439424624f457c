// A team's points, and its best members.
package main

import (
	"errors"
	"strings"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("score", guest.Bounded).
	Write("add", guest.AnyPlayer, typed.Handler(add)).
	Read("rank", guest.AnyPlayer, typed.Handler(rank)).
	Read("get", guest.AnyPlayer, typed.Handler(get))

type Points struct {
	Member string `json:"member"`
	N      int64  `json:"n"`
}

type Total struct {
	Total int64 `json:"total"`
}

type Board struct {
	Total int64    `json:"total"`
	Top   []Points `json:"top"`
}

type Place struct {
	Rank int `json:"rank"`
}

// add believes a player about its own points, within bounds, and about its team.
func add(c *guest.Call, in Points) (Total, error) {
	if caller := c.Caller(); caller.Kind == guest.Player {
		if in.Member = caller.ID; in.N < 0 || in.N > 100 {
			return Total{}, errors.New("a player scores from 0 to 100 at a time")
		}
	}
	c.Add("points/"+in.Member, in.N)
	return Total{c.Add("total", in.N)}, nil
}

func get(c *guest.Call, _ typed.None) (Board, error) {
	board := Board{c.Count("total"), []Points{}}
	for key, n := range c.Top("points/", 20) {
		board.Top = append(board.Top, Points{strings.TrimPrefix(key, "points/"), n})
	}
	return board, nil
}

// rank is 1 for the best member, and 0 for one who has never scored.
func rank(c *guest.Call, in Points) (Place, error) {
	return Place{c.Rank("points/", "points/"+in.Member)}, nil
}

func main() {}
