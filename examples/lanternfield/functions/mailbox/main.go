// A mailbox tells its player of its trades: all that it has offered, and the latest that it has been offered.
package main

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var mailbox = guest.Define("mailbox", guest.Strict).
	Write("offer", guest.OwnPlayer, typed.Handler(offer)).
	Write("post", guest.NoPlayers, typed.Handler(post)).
	Write("drop", guest.NoPlayers, drop).
	Read("list", guest.OwnPlayer, typed.Handler(list))

const (
	offerLasts = 5 * time.Minute
	// A player may make so many in that time. Each may create two groups, and the platform doesn't limit those that messages create.
	maxOffers = 25
	// So many offers of other players are listed, and so many of each, so that one can't crowd the others out.
	maxListed, maxFromOne = 64, 16
)

// An Offer names a group of the trade function.
type Offer struct {
	Trade string `json:"trade"`
}

// Terms are what the trade function takes.
type Terms struct {
	Offer
	From  string `json:"from"`
	To    string `json:"to"`
	Give  string `json:"give"`
	GiveN int64  `json:"give_n"`
	Want  string `json:"want"`
	WantN int64  `json:"want_n"`
}

// offer opens a trade and tells both sides in one call, so that no stake is held where neither can see it.
func offer(c *guest.Call, terms Terms) (typed.None, error) {
	if strings.Contains(c.Group(), "/") { // OwnPlayer lets ann use "ann/1" too, and each such name would get a share of a list
		return typed.None{}, errors.New("a player has one mailbox, under its ID")
	}
	terms.From, terms.GiveN, terms.WantN = c.Group(), 1, 1
	if terms.To == terms.From || max(len(terms.Trade), len(terms.Give), len(terms.Want)) > 64 {
		return typed.None{}, errors.New("a trade is with another player, and its names have 64 bytes at most")
	}
	if c.AddFor("offers", 1, offerLasts) > maxOffers {
		return typed.None{}, errors.New("that is too many offers: wait a few minutes")
	}
	c.PutFor("mine/"+terms.Trade, []byte(terms.Trade), offerLasts)
	c.SendOr("trade", terms.Trade, "offer", typed.JSON(terms), "drop")
	c.SendOr(c.Function(), terms.To, "post", typed.JSON(terms.Offer), "drop")
	return typed.None{}, nil
}

func post(c *guest.Call, offer Offer) (typed.None, error) {
	newestFirst := strconv.FormatInt(math.MaxInt64-c.Now().UnixMilli(), 10)
	c.PutFor("from/"+newestFirst+"/"+offer.Trade+"\x00"+c.Caller().ID, []byte(offer.Trade), offerLasts)
	return typed.None{}, nil
}

func list(c *guest.Call, _ typed.None) ([]Offer, error) {
	offers := []Offer{}
	for _, trade := range c.Scan("mine/") {
		offers = append(offers, Offer{string(trade)})
	}
	listed, from := 0, map[string]int{}
	for key, trade := range c.Scan("from/") {
		sender := key[strings.LastIndexByte(key, 0)+1:]
		if from[sender]++; from[sender] > maxFromOne {
			continue
		}
		offers = append(offers, Offer{string(trade)})
		if listed++; listed == maxListed {
			break
		}
	}
	return offers, nil
}

// drop takes back a message to a deleted trade or an erased player.
func drop(*guest.Call) ([]byte, error) { return nil, nil }

func main() {}
