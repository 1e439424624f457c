package state

import "testing"

func TestAnArchiveKnowsWhetherItsGroupsMailHasMoved(t *testing.T) {
	const own, peer, now = Group("f/ann"), Group("f/bob"), year2030
	send := func(r *replica) { r.apply(now, sending(peer, "gift")) }
	for name, test := range map[string]struct {
		before, since func(*replica)
		moved         bool
	}{
		"nothing":               {send, func(*replica) {}, false},
		"it has sent":           {send, send, true},
		"it has first sent":     {func(*replica) {}, send, true},
		"it has taken":          {send, func(r *replica) { r.change(0, func(d *Draft) { d.FixOutcome(peer, 5, false, now) }) }, true},
		"it has only refused":   {send, func(r *replica) { r.change(0, func(d *Draft) { d.FixBounce(peer, 5, &Bounce{Cause: "no"}, now) }) }, false},
		"its message has left":  {send, func(r *replica) { r.change(0, func(d *Draft) { d.Conclude(NextAttempt(d, peer), nil, now) }) }, false},
		"it has forgotten some": {send, func(r *replica) { r.change(0, func(d *Draft) { d.setLedger(&ledger{Horizon: 9}) }) }, true},
	} {
		r := newReplica()
		test.before(r)
		earlier, earlierKeys := new(NewArchive(&r.header)).Part(r.keys, ""), archived(new(NewArchive(&r.header)).Part(r.keys, "").Keys)
		test.since(r)
		if _, moved := earlier.MailHasMoved(own, r.keys); moved != test.moved {
			t.Errorf("%s: moved is %v", name, moved)
		}
		later := new(NewArchive(&r.header)).Part(r.keys, "")
		if _, moved := later.MailHasMoved(own, earlierKeys); moved != test.moved {
			t.Errorf("%s, and been turned back: moved is %v", name, moved)
		}
		later.Source, later.Born = own, later.Born+1
		if _, moved := later.MailHasMoved(own, earlierKeys); moved != test.moved {
			t.Errorf("%s, and been restored in another cluster: moved is %v", name, moved)
		}
		if _, moved := later.MailHasMoved("f/copy", archived(nil)); moved {
			t.Errorf("%s: a new group of another name refuses it", name)
		}
	}
}
