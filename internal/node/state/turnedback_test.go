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

func TestTheFirstReleasesReceiptProvesNoLinkUntilALetterRuns(t *testing.T) {
	const from, now = Group("f/sender"), year2030
	old, imported := newReplica(), newReplica()
	old.header.Level = call.Strict
	old.change(0, func(d *Draft) { d.set(inboxKeys+string(from), []byte{5}) })
	imported.importAll(t, exported(old), now)
	for name, receiver := range map[string]*replica{"old": old, "imported": imported} {
		counts := func() Counts {
			archive := NewArchive(&receiver.header)
			return archive.Part(receiver.keys, "").Info().Mail[from.Public()]
		}
		if c := counts(); c.Received != 5 || c.Untaken || !c.Unproven {
			t.Errorf("the %s receipt gives %+v", name, c)
		}
		receiver.change(0, func(d *Draft) { d.FixOutcome(from, 6, false, now) })
		if c := counts(); c.Untaken || c.Unproven {
			t.Errorf("after a letter, the %s group gives %+v", name, c)
		}
	}
}
