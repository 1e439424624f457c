package state

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/call"
)

func TestNoMessageRunsTwiceAtAReceiverThatARestoreKeeps(t *testing.T) {
	const from, to, now = Group("f/sender"), Group("f/receiver"), year2030
	sender, receiver, ran := newReplica(), newReplica(), ""
	sender.header.Level, receiver.header.Level = call.Strict, call.Strict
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
				ran += string(a.OutboxMessage.Argument)
			}
			receiver.change(0, func(d *Draft) { d.FixOutcome(from, a.Number, fails, now) })
		}
		sender.change(0, func(d *Draft) { d.Conclude(a, bounce, now) })
		return true
	}
	// The backup comes when the first message has failed for long, and the second has just begun to.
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

	if unsure := sender.restoreBeside(t, backup, from, receiver, to, at); unsure != 0 {
		t.Errorf("%d messages are in doubt", unsure)
	}
	for sender.tend(at + holdFor); attempt(at+holdFor, false); {
	}
	if ran != "21" || HasMessages(sender.keys) {
		t.Errorf("the messages that ran are %q", ran)
	}
}

func (r *replica) archive() *Archive {
	archive, _ := ParseArchive(exported(r))
	return archive
}

// restoreBeside turns a sender back as a restore would, which keeps its receiver.
func (r *replica) restoreBeside(t *testing.T, backup *Archive, from Group, receiver *replica, to Group, now int64) (unsure int) {
	own := *backup
	own.Exact = true
	unsure = own.Reconcile(from.Public(), r.archive(), map[call.Group]Receipts{to.Public(): receiver.archive().Receipts()}, now)
	r.importAll(t, own.Bytes(), now)
	return unsure
}

func (r *replica) unsure() (messages []Failed) {
	ScanFailed(r.keys, "", func(f Failed) bool {
		if f.unsure() {
			messages = append(messages, f)
		}
		return true
	})
	return messages
}

// Messages fail at the receiver or for want of it, answers are lost, counts are forgotten, and any backup may be restored at any time.
func TestEachMessageOfABackupRunsOnceAtAKeptReceiverOrIsListed(t *testing.T) {
	const from, to = Group("f/sender"), Group("f/receiver")
	listed := 0
	for seed := range uint64(1000) {
		r, sender, receiver := rand.New(rand.NewPCG(seed, 3)), newReplica(), newReplica()
		sender.header.Level, receiver.header.Level = call.Strict, call.Strict
		now, age, failing, restores := int64(year2030), int64(0), true, 0
		type backup struct {
			*Archive
			sent []string
		}
		var backups []backup
		var sent []string // in the history that stands
		ran := map[string]bool{}
		post := func() {
			a := NextAttempt(sender.keys, to)
			if a == nil {
				return
			}
			bounce, fixed := Outcome(receiver.keys, from, a.Number, false)
			switch message := string(a.OutboxMessage.Argument); {
			case fixed:
			case failing && r.IntN(4) == 0: // the receiver never hears of it
				sender.change(age, func(d *Draft) { d.Conclude(a, &Bounce{Cause: "no function", Missing: true}, now) })
				return
			case failing && r.IntN(2) == 0:
				bounce = &Bounce{Cause: "no", Version: 1, Overran: true}
				receiver.change(age, func(d *Draft) { d.FixBounce(from, a.Number, bounce, now) })
			case ran[message]:
				t.Fatalf("seed %d: message %s ran twice", seed, message)
			default:
				ran[message] = true
				receiver.change(age, func(d *Draft) { d.FixOutcome(from, a.Number, false, now) })
			}
			if !failing || r.IntN(3) > 0 {
				sender.change(age, func(d *Draft) { d.Conclude(a, bounce, now) })
			}
		}
		for step := range 120 {
			switch now++; r.IntN(20) {
			case 0, 1, 2:
				sent = append(slices.Clip(sent), strconv.Itoa(step))
				sender.change(age, func(d *Draft) { d.Send(OutboxMessage{To: to, Method: "m", Argument: []byte(strconv.Itoa(step))}, now) })
			case 3, 4, 5, 6:
				now, age = now+r.Int64N(40_000), age+r.Int64N(2*keepUsually)
				sender.tend(now)
			case 7:
				sender.change(age, func(d *Draft) { d.Retry(func(Failed) bool { return true }, now) })
			case 8:
				if seed%2 == 0 {
					sender.tidy(age, now, nil)
					receiver.tidy(age, now, func(idle IdleSender) bool { return HasHeard(sender.keys, to, idle.Number) })
				}
			case 9:
				backups = append(backups, backup{sender.archive(), sent})
			case 10:
				if len(backups) == 0 || r.IntN(2) == 0 {
					break
				}
				b := backups[r.IntN(len(backups))]
				if sent = b.sent; sender.restoreBeside(t, b.Archive, from, receiver, to, now) > 0 && restores == 0 && seed%2 == 1 {
					t.Fatalf("seed %d: a first restore has left messages in doubt", seed)
				}
				restores++
			default:
				post()
			}
		}
		failing = false
		for range 4*len(sent) + 10 {
			now += longestBackoff
			sender.tend(now)
			post()
		}
		var ids []string
		for _, f := range sender.unsure() {
			ids, ran[string(f.OutboxMessage.Argument)] = append(ids, f.ID), true
		}
		listed += len(ids)
		sender.change(age, func(d *Draft) { d.Discard(ids, now) })
		if i := slices.IndexFunc(sent, func(message string) bool { return !ran[message] }); i >= 0 || HasMessages(sender.keys) || sender.header.Bytes != 0 || sender.header.Failing {
			t.Fatalf("seed %d: message %d of %v never ran, or the sender keeps some: %+v", seed, i, sent, sender.header)
		}
	}
	if listed == 0 {
		t.Error("no message was ever in doubt")
	}
}

func TestAnEarlierReleasesMessageThatMayHaveRunIsSentOnlyByItsID(t *testing.T) {
	const from, to, now = Group("f/sender"), Group("f/hub"), year2030
	sender, hub := newReplica(), newReplica()
	sender.header.Level, hub.header.Level = call.Strict, call.Strict
	sender.change(0, func(d *Draft) {
		d.set(sentKeys+string(to), []byte{5})
		d.store(queueOf(outboxKeys, to)+bigEndian(5), []byte("\x05f/hub\x05\x01m\x00"))
	})
	backup := sender.archive()
	sender.change(0, deliverOneEach)
	hub.change(0, func(d *Draft) { d.set(inboxKeys+string(from), []byte{5}) })
	if unsure := sender.restoreBeside(t, backup, from, hub, to, now); unsure != 1 || FailedCount(sender.keys) != 1 {
		t.Fatalf("%d messages are in doubt", unsure)
	}
	sender.change(0, func(d *Draft) {
		if n := d.Retry(func(Failed) bool { return true }, now) + d.Resend(nil, now); n != 0 {
			t.Errorf("%d messages were chosen unasked", n)
		}
	})
	if sender.tend(now + longestBackoff); NextAttempt(sender.keys, to) != nil {
		t.Fatal("it is sent unasked")
	}
	sender.change(0, func(d *Draft) { d.Resend([]string{sender.unsure()[0].ID}, now) })
	if a := NextAttempt(sender.keys, to); a == nil || a.OutboxMessage.Method != "m" || a.Number <= 5 || FailedCount(sender.keys) != 0 {
		t.Errorf("its retry is %+v", a)
	}
}

func TestTheFirstReleasesReceiptCountsAsALink(t *testing.T) {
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
		if c := counts(); c.Received != 5 || c.Untaken {
			t.Errorf("the %s receipt gives %+v", name, c)
		}
		receiver.change(0, func(d *Draft) { d.FixOutcome(from, 6, false, now) })
		if c := counts(); c.Untaken {
			t.Errorf("after a message, the %s group gives %+v", name, c)
		}
	}
}
