package state

import "testing"

func TestEachFailingMessageHoldsUpThoseBehindIt(t *testing.T) {
	const to, step = Group("f/a"), 50
	for _, retries := range []bool{false, true} {
		sender, firstFailure := newReplica(), map[string]int64{}
		sender.apply(year2030, sending(to, "bad"), sending(to, "worse"), sending(to, "good"))
		for now := int64(year2030); NextReceiver(sender.keys, "") != ""; now += step {
			// An operator's retry begins a round from the first message, in the middle of the second's hold.
			if since, failed := firstFailure["worse"]; retries && failed && now == since+20*step {
				sender.change(0, func(d *Draft) { d.Retry(func(Failed) bool { return true }, now) })
			}
			sender.tend(now)
			for a := NextAttempt(sender.keys, to); a != nil; a = NextAttempt(sender.keys, to) {
				name, bounce := string(a.OutboxMessage.Argument), &Bounce{Cause: "no", Version: 1}
				if a.OutboxMessage.Failure == nil {
					for earlier, since := range firstFailure {
						if now-since < holdFor {
							t.Fatalf("with retries %v, %q passes %q after %d ms", retries, name, earlier, now-since)
						}
					}
					firstFailure[name] = now
				}
				if name == "good" {
					bounce = nil
				}
				sender.change(0, func(d *Draft) { d.Conclude(a, bounce, now) })
			}
			if now > year2030+3*holdFor {
				t.Fatalf("with retries %v, the good message is never sent", retries)
			}
		}
	}
}

func TestLongFailingRunsCountTowardAHold(t *testing.T) {
	const to, run = Group("f/a"), 10_000
	sender, now := newReplica(), int64(year2030)
	sender.apply(now, sending(to, "endless"), sending(to, "good"))
	for ; now < year2030+2*holdFor; now += 100 {
		sender.tend(now)
		if a := NextAttempt(sender.keys, to); a != nil && string(a.OutboxMessage.Argument) == "good" {
			return
		} else if a != nil {
			now += run
			sender.change(0, func(d *Draft) { d.Conclude(a, &Bounce{Cause: "too long", Version: 1, Overran: true}, now) })
		}
	}
	t.Error("the good message still waits")
}

func TestMessagesToAMissingMethodShareOneHold(t *testing.T) {
	const to = Group("f/a")
	sender := newReplica()
	for range 25 {
		sender.apply(year2030, sending(to, "bad"))
	}
	sender.apply(year2030, sending(to, "good"))
	for now := int64(year2030); now < year2030+2*holdFor; now += 50 {
		sender.tend(now)
		for a := NextAttempt(sender.keys, to); a != nil; a = NextAttempt(sender.keys, to) {
			if string(a.OutboxMessage.Argument) == "good" {
				if now < year2030+holdFor {
					t.Errorf("the good message passes after %d ms", now-year2030)
				}
				return
			}
			sender.change(0, func(d *Draft) { d.Conclude(a, &Bounce{Cause: "no such method", Version: 1, Missing: true}, now) })
		}
	}
	t.Error("the good message still waits")
}

func TestARequestWaitsAsLongAsItsEndpointAsksUpToTheLongestBackoff(t *testing.T) {
	const to = Group("$http/store")
	for asked, wait := range map[int64]int64{-5: firstBackoff, 60_000: 60_000, 1 << 40: longestBackoff} {
		sender := newReplica()
		sender.apply(year2030, sending(to, "request"))
		sender.change(0, func(d *Draft) { d.Conclude(NextAttempt(d, to), &Bounce{Cause: "429", Wait: asked}, year2030) })
		for _, after := range []int64{wait - 1, wait} {
			if sender.tend(year2030 + after); (NextAttempt(sender.keys, to) != nil) != (after == wait) {
				t.Errorf("asked to wait %d ms, it is not sent again after just %d", asked, wait)
			}
		}
	}
}
