// A shop gives a player the lanterns that it has bought, once the store has confirmed the purchase.
// Each receipt has a group of its own, so none is redeemed twice.
package main

import (
	"encoding/json"
	"errors"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var shop = guest.Define("shop", guest.Strict).
	Write("redeem", guest.AnyPlayer, typed.Handler(redeem)).
	Write("checked", guest.NoPlayers, typed.Handler(checked)).
	Read("state", guest.AnyPlayer, typed.Handler(state))

const patience = 10 * time.Minute

// A Claim is what the store is asked.
type Claim struct {
	Receipt string `json:"receipt"`
	Player  string `json:"player"`
}

// Goods are what it confirms, and what the inventory takes.
type Goods struct {
	Item string `json:"item"`
	N    int64  `json:"n"`
}

func paid(c *guest.Call, player string) bool {
	claim, _ := c.Get("claim/" + player)
	return string(claim) == "paid"
}

// redeem asks the store each time until the claim is paid, since a store may refuse a purchase that is still pending.
func redeem(c *guest.Call, _ typed.None) (typed.None, error) {
	claim := Claim{Receipt: c.Group(), Player: c.Caller().ID}
	if c.Caller().Kind != guest.Player {
		return typed.None{}, errors.New("only a player can redeem a receipt")
	}
	if !paid(c, claim.Player) {
		c.Put("claim/"+claim.Player, []byte("checking"))
		c.Request(guest.Request{
			Endpoint: "store", Path: "/verify", Body: typed.JSON(claim), OnResponse: "checked", Context: typed.JSON(claim), GiveUpAfter: patience,
		})
	}
	return typed.None{}, nil
}

func checked(c *guest.Call, r typed.Response[Claim]) (typed.None, error) {
	if paid(c, r.Context.Player) {
		return typed.None{}, nil
	}
	if r.Status == 0 { // the phone keeps its receipt, and may redeem it later
		c.Put("claim/"+r.Context.Player, []byte("unanswered"))
		return typed.None{}, nil
	}
	if r.Status != 200 || c.Add("confirmed", 1) > 1 {
		c.Put("claim/"+r.Context.Player, []byte("refused"))
		return typed.None{}, nil
	}
	var goods Goods
	if err := json.Unmarshal([]byte(r.Body), &goods); err != nil {
		return typed.None{}, err // so the response is kept, until a deploy can read it
	}
	c.Put("claim/"+r.Context.Player, []byte("paid"))
	c.Send("inventory", r.Context.Player, "grant", typed.JSON(goods))
	return typed.None{}, nil
}

func state(c *guest.Call, _ typed.None) (string, error) {
	claim, _ := c.Get("claim/" + c.Caller().ID)
	return string(claim), nil
}

func main() {}
