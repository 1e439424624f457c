package main

// fault names a promise that a state breaks, or is empty.
func (s *state) fault() string {
	if s.torn != 0 {
		return "Pebble has a part of a turn"
	}
	for i := range s.lanes {
		l, t := &s.lanes[i], &s.told[i]
		switch {
		case t.answered && l.job != count && !s.durable.writes.has(i):
			return "a write is confirmed before it is synced"
		case t.sure && s.hides(i):
			return "an old copy of this disk lacks a write, and the peer can't tell"
		case l.job == follow && s.logged.writes.has(i) && !s.logged.unconfirmed.has(i):
			return "a crash can keep a write without its unconfirmed write on the owner"
		case t.answered && l.vote != 0 && (!s.durable.exposes(i, l) || !s.inFlight.exposes(i, l)):
			return "a commit has counted the peer's vote, and a crash can leave no evidence of it"
		case s.guard.vouched && l.vote > s.testified:
			return "a vote counts that the vouch didn't show"
		case t.promised && !s.durable.writes.has(i) && !s.recalls(i):
			return "the end of the process would take a promise back"
		}
	}
	return ""
}

// hides tries every old copy, against every count that the peer may have stored since. Its unconfirmed write lapses at the named count.
func (s *state) hides(lane int) bool {
	t := &s.told[lane]
	for old := range s.counts.synced + 1 {
		lacks := s.heldFrom[lane] == 0 || old < s.heldFrom[lane]
		for stored := t.count; stored <= s.counts.synced; stored++ {
			if exposed, lapsed := stored > old, stored >= t.named-1; lacks && lapsed && !exposed {
				return true
			}
		}
	}
	return false
}

func (d *disk) exposes(i int, l *lane) bool { return d.stored >= l.vote || d.listed.has(i) }

func (s *state) recalls(lane int) bool {
	for _, p := range s.pages {
		if p.count > s.counts.synced && p.promises.has(lane) {
			return true
		}
	}
	return false
}
