package main

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func TestAPlayerOffersFromOneMailbox(t *testing.T) {
	_, err := guesttest.New(t, mailbox).CallAs("ann", "mailbox/ann/2", "offer", `{"trade":"t","to":"bob"}`)
	if err == nil || !strings.Contains(err.Error(), "one mailbox") {
		t.Errorf("an offer from a second mailbox gave %v", err)
	}
}

var trade = guest.Define("trade", guest.Strict).Write("offer", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, nil })

func TestAPlayersOffersCreateFewGroups(t *testing.T) {
	world := guesttest.New(t, mailbox, trade)
	for period := range 2 {
		accepted := 0
		for n := range 100 {
			if _, err := world.CallAs("eve", "mailbox/eve", "offer", fmt.Sprintf(`{"trade":"%d-%d","to":"p%[2]d"}`, period, n)); err == nil {
				accepted++
			}
		}
		if world.Advance(offerLasts); accepted != 25 {
			t.Errorf("%d offers were accepted", accepted)
		}
	}
}

func TestAnOfferToAnErasedPlayerIsNotKept(t *testing.T) {
	world := guesttest.New(t, mailbox, trade)
	world.Delete("mailbox/bob")
	if _, err := world.CallAs("eve", "mailbox/eve", "offer", `{"trade":"t","to":"bob"}`); err != nil || world.Failed() != 0 {
		t.Errorf("the offer gave %v, and left %d failures", err, world.Failed())
	}
}
