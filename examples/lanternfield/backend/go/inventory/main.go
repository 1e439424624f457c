// A player's items, each under its own key.
package main

import (
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("inventory", guest.Strict).
	Write("stock", guest.NoPlayers, typed.Handler(stock)).
	Write("grant", guest.NoPlayers, typed.Handler(grant)).
	Write("escrow", guest.NoPlayers, typed.Handler(escrow)).
	Write("spend", guest.OwnPlayer, typed.Handler(spend)).
	Read("list", guest.OwnPlayer, typed.Handler(list))

type Item struct {
	ID     string   `json:"id"`
	Count  int64    `json:"count"`
	Name   string   `json:"name"`
	Kind   string   `json:"kind"`
	Level  int      `json:"level"`
	Weight float64  `json:"weight"`
	Bound  bool     `json:"bound"`
	Stats  Stats    `json:"stats"`
	Tags   []string `json:"tags"`
}

type Stats struct {
	Attack  int `json:"attack"`
	Defence int `json:"defence"`
	Luck    int `json:"luck"`
}

type Items struct {
	Items []Item `json:"items"`
}

type Amount struct {
	Item string `json:"item"`
	N    int64  `json:"n"`
}

// A Gift is more of what is held under an ID, unless it has the goods that a trade hands on.
type Gift struct {
	Amount
	Goods *Item `json:"goods"`
}

type Verdict struct {
	OK    bool  `json:"ok"`
	Goods *Item `json:"goods,omitempty"`
}

type Held struct {
	Count int64 `json:"count"`
}

func stock(c *guest.Call, in Items) (typed.None, error) {
	for _, item := range in.Items {
		c.Put("item/"+item.ID, typed.JSON(item))
	}
	return typed.None{}, nil
}

func grant(c *guest.Call, in Gift) (Held, error) {
	if in.Goods != nil {
		return change(c, stackFor(c, *in.Goods, in.N), in.N, 1)
	}
	item, ok := typed.Get[Item](c, "item/"+in.Item)
	if !ok {
		item = Item{ID: in.Item, Name: in.Item, Kind: "material", Tags: []string{}}
	}
	return change(c, item, in.N, 1)
}

// stackFor finds where n of some goods belong. Only equal items stack, so a second kind of sword becomes "sword#2".
func stackFor(c *guest.Call, goods Item, n int64) Item {
	plain, _, _ := strings.Cut(goods.ID, "#")
	for number := 2; ; number++ {
		held, ok := typed.Get[Item](c, "item/"+goods.ID)
		if goods.Count = held.Count; !ok || reflect.DeepEqual(held, goods) && held.Count <= math.MaxInt64-n {
			return goods
		}
		goods.ID = plain + "#" + strconv.Itoa(number)
	}
}

func spend(c *guest.Call, in Amount) (Held, error) {
	item, ok := typed.Get[Item](c, "item/"+in.Item)
	if !ok {
		return Held{}, errors.New("not enough " + in.Item)
	}
	return change(c, item, in.N, -1)
}

func change(c *guest.Call, item Item, n, sign int64) (Held, error) {
	if n < 0 {
		return Held{}, errors.New("n can't be negative")
	}
	if item.Count += sign * n; item.Count < 0 {
		return Held{}, errors.New("not enough " + item.ID)
	}
	c.Put("item/"+item.ID, typed.JSON(item))
	return Held{item.Count}, nil
}

// escrow hands a stake to the trade that asks for it, or tells it that there is none.
func escrow(c *guest.Call, in Amount) (typed.None, error) {
	var verdict Verdict
	if item, ok := typed.Get[Item](c, "item/"+in.Item); ok && !item.Bound {
		if left, err := spend(c, in); err == nil {
			if verdict = (Verdict{true, &item}); left.Count == 0 {
				c.Delete("item/" + in.Item) // or a later grant would bring back its like
			}
		}
	}
	function, group, _ := strings.Cut(c.Caller().ID, "/")
	c.Send(function, group, "staked", typed.JSON(verdict))
	return typed.None{}, nil
}

func list(c *guest.Call, _ typed.None) (Items, error) {
	all := Items{Items: []Item{}}
	for _, value := range c.Scan("item/") {
		var item Item
		if err := json.Unmarshal(value, &item); err != nil {
			return all, err
		}
		all.Items = append(all.Items, item)
	}
	return all, nil
}

func main() {}
