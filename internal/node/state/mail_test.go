package state

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// deliverOneEach has each receiver take a message.
func deliverOneEach(d *Draft) {
	for to := NextReceiver(d, ""); to != ""; to = NextReceiver(d, to) {
		if a := NextAttempt(d, to); a != nil {
			d.Conclude(a, nil, 10_000)
		}
	}
}

func (r *replica) change(age int64, change func(*Draft)) {
	d := r.draft()
	d.Header.Requests.Age = age
	change(d)
	r.commit(d)
}

// tidy makes a whole pass over the counts.
func (r *replica) tidy(age, now int64, heard func(IdleSender) bool) {
	for more := true; more; more = ledgerOf(r.keys).Cursor != "" {
		r.change(age, func(d *Draft) {
			step := d.NextTidying(100)
			for i, idle := range step.Senders {
				step.Senders[i].Heard = heard(idle)
			}
			d.Tidy(step, now)
		})
	}
}

func sending(to Group, argument string) function.Effect {
	return function.Effect{Op: function.Send, To: to.Public(), Method: "m", Value: []byte(argument)}
}

// Any attempt that was ever made may arrive at any later time, any answer may be lost, and the clock jumps both ways.
func TestEachMessageRunsOnceUnlessItIsDiscarded(t *testing.T) {
	const from, to = Group("f/sender"), Group("f/receiver")
	for seed := range uint64(300) {
		r, sender, receiver := rand.New(rand.NewPCG(seed, 2)), newReplica(), newReplica()
		sender.header.Level = call.Strict
		now, age, failing := int64(year2030), int64(0), true
		var attempts []*Attempt
		var archives [][]byte
		var fates []string
		meet := func(message int, fate string) {
			if fates[message] != "" {
				t.Fatalf("seed %d: message %d %s after it %s", seed, message, fate, fates[message])
			}
			fates[message] = fate
		}
		index := func(l *OutboxMessage) int {
			i, _ := strconv.Atoi(string(l.Argument))
			return i
		}
		arrive := func(a *Attempt) *Bounce {
			bounce, fixed := Outcome(receiver.keys, from, a.Number, false)
			if fixed {
				return bounce
			}
			if failing && r.IntN(2) == 0 {
				bounce = &Bounce{Cause: []string{"", "no"}[min(r.IntN(5), 1)], Version: 1 + r.Uint64N(2)}
			} else {
				meet(index(a.OutboxMessage), "ran")
			}
			receiver.change(age, func(d *Draft) { d.FixOutcome(from, a.Number, bounce != nil, now) })
			return bounce
		}
		post := func() {
			if a := NextAttempt(sender.keys, to); a != nil {
				attempts = append(attempts, a)
				if bounce := arrive(a); !failing || r.IntN(3) > 0 {
					sender.change(age, func(d *Draft) { d.Conclude(a, bounce, now) })
				}
			}
		}
		for range 200 {
			var failed []Failed
			ScanFailed(sender.keys, "", func(f Failed) bool { failed = append(failed, f); return true })
			if n := FailedCount(sender.keys); n != int64(len(failed)) || sender.header.Failing != (n > 0) {
				t.Fatalf("seed %d: %d messages have failed, and the group counts %d", seed, len(failed), n)
			}
			switch r.IntN(16) {
			case 0, 1:
				sender.change(age, func(d *Draft) { d.Apply([]function.Effect{sending(to, strconv.Itoa(len(fates)))}, now) })
				fates = append(fates, "")
			case 2, 3:
				if len(attempts) > 0 {
					arrive(attempts[r.IntN(len(attempts))])
				}
			case 4, 5:
				now, age = now+r.Int64N(40_000)-5000, age+r.Int64N(2*keepUsually)
				sender.tend(now)
			case 6:
				sender.change(age, func(d *Draft) { d.Retry(func(Failed) bool { return true }, now) })
			case 7:
				var ids []string
				for _, f := range failed {
					ids = append(ids, f.ID[:16*r.IntN(2)])
				}
				sender.change(age, func(d *Draft) { ids, _ = d.Discard(ids, now) })
				for _, f := range failed {
					if slices.Contains(ids, f.ID) {
						meet(index(f.OutboxMessage), "was discarded")
					}
				}
			case 8:
				sender.tidy(age, now, nil)
				receiver.tidy(age, now, func(idle IdleSender) bool { return HasHeard(sender.keys, to, idle.Number) })
			case 9:
				archives = append(archives, exported(sender))
				sender.importAll(t, archives[r.IntN(len(archives))], now)
			default:
				post()
			}
		}
		failing = false
		for range 4*len(fates) + 10 {
			now += longestBackoff
			sender.tend(now)
			post()
		}
		if i := slices.Index(fates, ""); i >= 0 || HasMessages(sender.keys) || sender.header.Bytes != 0 || sender.header.Failing {
			t.Fatalf("seed %d: message %d never ran, or the sender keeps some: %+v", seed, i, sender.header)
		}
	}
}

// The first release kept a bare number for each peer, and numbered messages from one.
func TestTheFirstReleasesCountsHoldUntilTheyAreForgotten(t *testing.T) {
	const from, to, now = Group("f/sender"), Group("f/hub"), year2030
	sender, hub := newReplica(), newReplica()
	sender.change(0, func(d *Draft) {
		d.set(sentKeys+string(to), []byte{5})
		d.store(queueOf(outboxKeys, to)+bigEndian(5), []byte("\x05f/hub\x05\x01m\x00"))
	})
	hub.change(0, func(d *Draft) {
		for i := range 2000 {
			d.set(inboxKeys+"f/"+strconv.Itoa(i), []byte{9})
		}
		d.set(inboxKeys+string(from), []byte{5})
	})
	hub.change(0, func(d *Draft) { d.FixOutcome("f/new", now*numbersPerMilli, false, now) })
	if !TidyIsDue(hub.keys, now+keepAtLeast) {
		t.Fatal("the hub will never forget")
	}
	hub.tidy(keepAtLeast, now+keepAtLeast, func(idle IdleSender) bool { return idle.From != from || HasHeard(sender.keys, to, idle.Number) })
	if n := countCounts(hub.keys); n != 1 {
		t.Errorf("the hub keeps %d counts, and needs one", n)
	}
	if bounce, fixed := Outcome(hub.keys, from, NextAttempt(sender.keys, to).Number, false); !fixed || bounce != nil {
		t.Errorf("a message that has run gets %v, %v", bounce, fixed)
	}
	if _, fixed := Outcome(hub.keys, "f/7", 9, false); !fixed {
		t.Error("a forgotten sender's message would run again")
	}
}

func TestFailedMessagesForOneReceiverLeaveTheSenderRoom(t *testing.T) {
	const jammed, other = Group("f/a"), Group("f/b")
	sender := newReplica()
	for now := int64(year2030); !Jammed(sender.keys, jammed); now += holdFor {
		if sender.header.Bytes > call.MaxGroupBytes/2 {
			t.Fatalf("failed messages take %d bytes", sender.header.Bytes)
		}
		sender.apply(now, sending(jammed, strings.Repeat("x", 300_000)))
		sender.tend(now)
		for a := NextAttempt(sender.keys, jammed); a != nil; a = NextAttempt(sender.keys, jammed) {
			sender.change(0, func(d *Draft) { d.Conclude(a, &Bounce{Cause: "no"}, now) })
		}
	}
	if Jammed(sender.keys, other) {
		t.Error("another receiver is jammed too")
	}
}

func TestNewMessagesTakeTurnsWithALongRoundOfRetries(t *testing.T) {
	const to, now = Group("f/a"), year2030
	sender := newReplica()
	drain := func(now int64) (order string) {
		for a := NextAttempt(sender.keys, to); a != nil; a = NextAttempt(sender.keys, to) {
			bounce := &Bounce{Cause: "no", Version: 1}
			if order += string(a.OutboxMessage.Argument); a.OutboxMessage.Argument[0] >= 'a' {
				bounce = nil
			}
			sender.change(0, func(d *Draft) { d.Conclude(a, bounce, now) })
		}
		return order
	}
	sender.apply(now, sending(to, "1"), sending(to, "2"), sending(to, "3"), sending(to, "4"))
	for i := range int64(4 * (heldAttempts + 1)) {
		sender.tend(now + i*holdFor)
		drain(now + i*holdFor)
	}
	const later = now + 100*holdFor
	sender.tend(later)
	sender.apply(later, sending(to, "a"), sending(to, "b"))
	if order := drain(later); order != "1a2b34" {
		t.Errorf("the messages went in the order %s", order)
	}
}

func TestAMessageThatHasOnlyBouncedStillRunsAfterItsSenderIsTurnedBack(t *testing.T) {
	const from, to, now = Group("f/sender"), Group("f/receiver"), year2030
	sender, receiver := newReplica(), newReplica()
	sender.change(0, func(d *Draft) { d.Send(OutboxMessage{To: to, Method: "m"}, now) })
	first := NextAttempt(sender.keys, to)
	receiver.change(0, func(d *Draft) { d.FixBounce(from, first.Number+3, &Bounce{Cause: "not now"}, now) })
	bounce, fixed := Outcome(receiver.keys, from, first.Number, false)
	if !fixed || bounce == nil {
		t.Fatalf("a message that has never run gets %v, %v", bounce, fixed)
	}
	sender.change(0, func(d *Draft) { d.Conclude(first, bounce, now) })
	if bounce, fixed := Outcome(receiver.keys, from, NextAttempt(sender.keys, to).Number, false); fixed {
		t.Errorf("its next attempt gets %v", bounce)
	}
}

func TestASendersCountProvesALinkOnceAMessageHasRun(t *testing.T) {
	const to = Group("f/a")
	sender := newReplica()
	sender.apply(year2030, sending(to, "x"))
	sender.change(0, deliverOneEach)
	archive := NewArchive(&sender.draft().Header)
	if counts := archive.Part(sender.keys, "").Info().Mail[to.Public()]; counts.Sent == 0 || counts.Untaken {
		t.Errorf("got %+v", counts)
	}
}
