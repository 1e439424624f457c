package main

import "fmt"

// rules are the node's, less one flaw.
type rules struct{ flaw flaw }

func (r rules) unsynced(l *lane) mark {
	if l.detached && r.flaw != coversDetached {
		return l.next + leeway
	}
	return l.next
}

func (r rules) count(l *lane, m mark) mark {
	switch {
	case m <= l.synced:
		return 0
	case m <= l.issued, m <= l.next && r.flaw == namesInFlight:
		return l.counts.issued
	case m <= l.next, r.flaw == namesNext:
		return l.counts.next
	}
	return l.counts.next + leeway
}

func (r rules) own(l *lane, count mark) mark {
	switch {
	case r.flaw == countIsMark:
		return count
	case count <= l.counts.synced, r.flaw == ownEvidenceOnly:
		return 0
	case count <= l.counts.issued:
		return l.issued
	}
	return l.next
}

// steps gives all that can happen next.
func (r rules) steps(from state, visit func(name string, lane int, to state)) {
	try := func(name string, lane int, step func(s *state) bool) {
		if s := from; step(&s) {
			visit(name, lane, s)
		}
	}
	for i := range from.lanes {
		if from.lanes[i].job == idle {
			continue
		}
		try("detaches", i, func(s *state) bool { return r.detach(s, i) })
		try("returns", i, func(s *state) bool { return r.attach(s, i) })
		try("is merged late", i, func(s *state) bool {
			r.mergeGuard(s, i, s.late[i])
			s.late[i] = output{}
			return r.flaw == mergesLate || r.flaw == logsLate
		})
		for name, work := range []func(*state, int) bool{r.write, r.resend, r.hearVote, r.finish} {
			try([]string{"writes", "sends", "hears the vote", "finishes"}[name], i, func(s *state) bool {
				worked := work(s, i)
				if !s.lanes[i].detached {
					r.merge(s, i)
				}
				return worked
			})
		}
	}
	try("a sync starts", -1, r.sync)
	try("the sync ends", -1, r.endSync)
	try("the layer goes to Pebble", -1, r.retire)
	try("the peer's next run is vouched for", -1, r.vouch)
}

func (r rules) write(s *state, i int) bool {
	l := &s.lanes[i]
	if l.written != 0 || l.job == count {
		return false
	}
	named := r.count(l, r.unsynced(l))
	if l.job == bid && named > bidCount && (r.flaw != bidIgnoresLeeway || l.counts.next > bidCount) {
		return false
	}
	l.written, l.wrote = r.unsynced(l), true
	switch s.layer.add(i); l.job {
	case own:
		l.listed, l.names = true, named+1
	case follow:
		l.unconfirmed = true
	case promise:
		l.promised, l.names = true, named+1
	case bid:
		s.told[i].sure = true
	}
	return true
}

func (r rules) resend(s *state, i int) bool {
	l := &s.lanes[i]
	if l.job != resend || l.written == 0 || l.done {
		return false
	}
	l.names, l.done = r.count(l, l.written)+1, true
	return true
}

// hearVote gives the second lane a higher count, which covers the first's.
func (r rules) hearVote(s *state, i int) bool {
	l := &s.lanes[i]
	if l.vote != 0 || l.mirror.vouched || l.job != count && (l.job != own || s.told[i].named == 0) {
		return false
	}
	var witnessed mark
	if l.vote = mark(1 + i); l.vote > l.mirror.stored {
		l.witness, witnessed = l.vote, r.unsynced(l)
	}
	if l.job == count {
		l.awaited = max(witnessed, r.own(l, l.mirror.witnessed))
	}
	return true
}

func (r rules) finish(s *state, i int) bool {
	l := &s.lanes[i]
	switch {
	case l.done:
		return false
	case l.job == follow && l.written != 0 && l.written <= l.synced:
		l.acked = true
	case l.job == own && l.vote != 0 && l.written <= l.synced, l.job == count && l.vote != 0 && l.awaited <= l.synced:
		l.answered, l.listed = true, false
	default:
		return false
	}
	l.done, l.written, l.awaited = true, 1, 0 // which spares states
	return true
}

func (r rules) detach(s *state, i int) bool {
	l := &s.lanes[i]
	if l.detached || l.turnsLeft == 0 {
		return false
	}
	l.turnsLeft--
	l.detached, l.noted = true, l.listed && r.flaw != forgetsDetached
	return true
}

func (r rules) attach(s *state, i int) bool {
	l := &s.lanes[i]
	if !l.detached {
		return false
	}
	l.cover.next, l.detached, l.noted = max(l.cover.next, r.unsynced(l)), false, false
	r.merge(s, i)
	return true
}

// merge is the rest of one turn of the hub: the writes and the guard's view join the log, and then frames and answers leave.
func (r rules) merge(s *state, i int) {
	l, t := &s.lanes[i], &s.told[i]
	out := l.output
	if l.output = (output{}); out.wrote {
		s.logged.writes.add(i)
	}
	if r.flaw == mergesLate && out.unconfirmed || r.flaw == logsLate && out.promised {
		s.late[i] = out
	} else {
		r.mergeGuard(s, i, out)
	}
	if out.names != 0 {
		t.named, t.count, t.sure = out.names, s.counts.synced, true
	}
	if out.acked {
		t.named, t.count, t.sure = 1, s.counts.synced, true
	}
	t.promised, t.answered = t.promised || out.promised, t.answered || out.answered || out.acked
	r.catchUp(s)
}

func (r rules) mergeGuard(s *state, i int, out output) {
	if out.witness > s.guard.stored {
		s.guard.stored, s.guard.witnessed, s.logged.stored = out.witness, s.counts.next, out.witness
	}
	if out.unconfirmed {
		s.logged.unconfirmed.add(i)
	}
	if count := s.counts.next; out.promised {
		if r.flaw == logsUnderNamed {
			count = out.names - 1
		}
		p := &s.pages[count%2]
		if p.count != count {
			*p = page{count: count}
		}
		p.promises.add(i)
	}
}

// catchUp stands for the parked lanes' sight of the hub's own state.
func (r rules) catchUp(s *state) {
	for i := range s.lanes {
		if l := &s.lanes[i]; !l.detached && l.job != idle {
			l.progress, l.counts, l.mirror = l.cover, s.counts, s.guard
			l.mirror.vouched = l.mirror.vouched && r.flaw != keepsOldPass
		}
	}
}

func (r rules) sync(s *state) bool {
	if s.counts.issued > s.counts.synced || s.counts.issued == mostSyncs {
		return false
	}
	s.counts.issued, s.counts.next, s.logged.listed = s.counts.next, s.counts.next+1, 0
	for i := range s.lanes {
		l := &s.lanes[i]
		if l.detached && l.cover.next >= l.next+leeway && r.flaw != neverWaits {
			return false
		}
		if live := !l.detached || r.flaw == listsLive; live && l.listed || !live && l.noted {
			s.logged.listed.add(i)
		}
		if s.logged.writes.has(i) && s.heldFrom[i] == 0 {
			s.heldFrom[i] = s.counts.issued
		}
		l.cover.issued, l.cover.next = l.cover.next, l.cover.next+1
	}
	s.inFlight = s.logged
	r.catchUp(s)
	return true
}

func (r rules) endSync(s *state) bool {
	s.counts.synced, s.durable = s.counts.issued, s.inFlight
	for i := range s.lanes {
		s.lanes[i].cover.synced = s.lanes[i].cover.issued
	}
	r.catchUp(s)
	return true
}

func (s *state) anyDetached() bool {
	return s.lanes[0].detached || s.lanes[1].detached
}

// retire keeps only what the check needs: the writes that have reached Pebble ahead of their turns.
func (r rules) retire(s *state) bool {
	s.torn = s.layer &^ s.logged.writes
	return !s.anyDetached() || r.flaw == retiresAnyTime
}

func (r rules) vouch(s *state) bool {
	if hasVotes := s.lanes[0].job == own || s.lanes[0].job == count; !hasVotes || s.guard.vouched || s.anyDetached() && r.flaw != vouchesAnyTime {
		return false
	}
	s.guard.vouched, s.testified = true, s.guard.stored
	r.catchUp(s)
	return true
}

func describe(name string, lane int) string {
	if lane < 0 {
		return name
	}
	return fmt.Sprintf("lane %d %s", lane, name)
}
