package state

import (
	"fmt"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
)

func TestNoLetterRunsTwiceAtAReceiverThatARestoreKeeps(t *testing.T) {
	const from, to, now = Group("f/sender"), Group("f/receiver"), year2030
	sender, receiver, ran := newReplica(), newReplica(), ""
	sender.header.Level = call.Strict
	attempt := func(now int64, fails bool) (made bool) {
		a := NextAttempt(sender.keys, to)
		if a == nil {
			return false
		}
		bounce, fixed := Outcome(receiver.keys, from, a.Number, false)
		if !fixed {
			if fails {
				bounce = &Bounce{Cause: "no", Version: 1}
			} else {
				ran += string(a.Letter.Argument)
			}
			receiver.change(0, func(d *Draft) { d.FixOutcome(from, a.Number, fails, now) })
		}
		sender.change(0, func(d *Draft) { d.Conclude(a, bounce, now) })
		return true
	}
	// The backup comes when the first letter has failed for long, and the second has just begun to.
	sender.apply(now, sending(to, "1"))
	at := int64(now)
	for range heldAttempts + 2 {
		at += holdFor
		sender.tend(at)
		attempt(at, true)
	}
	sender.apply(at, sending(to, "2"))
	attempt(at, true)
	backup, _ := ParseArchive(exported(sender))
	at += firstBackoff
	if sender.tend(at); !attempt(at, false) || ran != "2" {
		t.Fatalf("%q ran before the restore", ran)
	}

	backup.Exact = true
	sender.importAll(t, backup.Bytes(), at)
	for sender.tend(at + holdFor); attempt(at+holdFor, false); {
	}
	knownbug.Shows(t, "kept-receiver-runs-a-message-again", func() error {
		if ran != "21" {
			return fmt.Errorf("the letters that ran are %q", ran)
		}
		return nil
	})
}
