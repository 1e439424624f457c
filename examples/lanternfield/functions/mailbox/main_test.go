package main

import (
	"strings"
	"testing"

	"tagalong/guest/guesttest"
)

func TestAPlayerOffersFromOneMailbox(t *testing.T) {
	_, err := guesttest.New(t, mailbox).CallAs("ann", "mailbox/ann/2", "offer", `{"trade":"t","to":"bob"}`)
	if err == nil || !strings.Contains(err.Error(), "one mailbox") {
		t.Errorf("an offer from a second mailbox gave %v", err)
	}
}
