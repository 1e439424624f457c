// A mailbox tells its player of the trades that others offer. It holds one from each sender.
package main

import (
	"errors"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("mailbox", guest.Strict).
	Write("post", guest.AnyPlayer, typed.Handler(post)).
	Read("list", guest.OwnPlayer, typed.Handler(list))

const offerLasts = 5 * time.Minute

// An Offer names a group of the trade function.
type Offer struct {
	Trade string `json:"trade"`
}

func post(c *guest.Call, offer Offer) (typed.None, error) {
	if offer.Trade == "" || len(offer.Trade) > 64 {
		return typed.None{}, errors.New("a trade's name has 1 to 64 bytes")
	}
	c.PutFor("from/"+c.Caller().ID, []byte(offer.Trade), offerLasts)
	return typed.None{}, nil
}

func list(c *guest.Call, _ typed.None) ([]Offer, error) {
	offers := []Offer{}
	for _, trade := range c.ScanFrom("from/", "", 16) {
		offers = append(offers, Offer{string(trade)})
	}
	return offers, nil
}

func main() {}
