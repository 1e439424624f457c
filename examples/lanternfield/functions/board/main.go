// The city's leaderboard. One group can't hold all its players, so board/SEASON/SHARD has a share of them,
// and podium/SEASON has the leaders of all the shards. src/board.ts sums a player's rank.
package main

import (
	"iter"
	"strings"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

const (
	leaders      = 100
	neighbours   = 5 // on each side
	publishAfter = 5 * time.Second
	kept         = 100 * 24 * time.Hour
)

// A shard is strict, so only its owner keeps an index of it. A bounded one would be copied to every cell that reads it.
var board = guest.Define("board", guest.Strict).Lifespan(kept).
	Write("add", guest.NoPlayers, typed.Handler(add)).
	Write("forget", guest.NoPlayers, typed.Handler(forget)).
	Write("publish", guest.NoPlayers, publish).
	Read("around", guest.AnyPlayer, typed.Handler(around))

var podium = guest.Define("podium", guest.Bounded).Lifespan(kept).
	Write("report", guest.NoPlayers, typed.Handler(report)).
	Read("top", guest.AnyPlayer, typed.Handler(top))

// A Score is a player's points.
type Score struct {
	Player string `json:"player"`
	Points int64  `json:"points"`
}

// A Question names a player. Its own shard knows its points, and the others must be told them.
type Question struct {
	Player string `json:"player"`
	Points *int64 `json:"points"`
}

// Surroundings are what one shard knows of a player's place.
type Surroundings struct {
	Points int64   `json:"points"`
	Ahead  int     `json:"ahead"`
	Near   []Score `json:"near"`
}

func keyOf(player string) string { return "p/" + player }

func scores(ranked iter.Seq2[string, int64]) []Score {
	list := []Score{}
	for key, points := range ranked {
		list = append(list, Score{strings.TrimPrefix(key, "p/"), points})
	}
	return list
}

func add(c *guest.Call, gains []Score) (typed.None, error) {
	for _, gain := range gains {
		c.Add(keyOf(gain.Player), gain.Points)
	}
	publishSoon(c)
	return typed.None{}, nil
}

func forget(c *guest.Call, erased Score) (typed.None, error) {
	c.Delete(keyOf(erased.Player))
	publishSoon(c)
	return typed.None{}, nil
}

// publishSoon sets the timer once for many writes, and an idle shard has none.
func publishSoon(c *guest.Call) {
	if c.Add("unpublished", 1) == 1 {
		c.After("publish", publishAfter, "publish", nil)
	}
}

func publish(c *guest.Call) ([]byte, error) {
	c.Delete("unpublished")
	season, _, _ := strings.Cut(c.Group(), "/")
	c.Send("podium", season, "report", typed.JSON(scores(c.Top("p/", leaders))))
	return nil, nil
}

func around(c *guest.Call, in Question) (Surroundings, error) {
	points := c.Count(keyOf(in.Player))
	if in.Points != nil {
		points = *in.Points
	}
	ahead := c.CountAbove("p/", points, keyOf(in.Player))
	return Surroundings{points, ahead, scores(c.TopFrom("p/", ahead+1-neighbours, 2*neighbours+1))}, nil
}

// report replaces one shard's leaders.
func report(c *guest.Call, best []Score) (typed.None, error) {
	from := "from/" + c.Caller().ID
	earlier, _ := typed.Get[[]Score](c, from)
	for _, score := range earlier {
		c.Delete(keyOf(score.Player))
	}
	for _, score := range best {
		c.Add(keyOf(score.Player), score.Points)
	}
	c.Put(from, typed.JSON(best))
	return typed.None{}, nil
}

func top(c *guest.Call, _ typed.None) ([]Score, error) { return scores(c.Top("p/", leaders)), nil }

func main() {}
