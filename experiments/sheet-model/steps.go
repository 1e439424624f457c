package main

import "fmt"

// A step is one move of a client, a node or a fault. Any site may act as cut off at any step,
// and may talk to the owner at the next, so the steps cover every cut and heal.
type step struct {
	format string // takes the first of args, or both
	args   [2]int8
	arity  uint8
}

func (s step) String() string { return fmt.Sprintf(s.format, []any{s.args[0], s.args[1]}[:s.arity]...) }

// A mover tries each step from one world.
type mover struct {
	*model
	from  *world
	next  world
	visit func(*world, step)
}

// try makes a step on a copy of the world. The change reports whether the step is possible.
func (m *mover) try(change func(w *world) bool, format string, args ...int) {
	m.next = *m.from
	if possible := change(&m.next); m.fault == "" && (!possible || m.next == *m.from) {
		return
	}
	s := step{format: format, arity: uint8(len(args))}
	for i, arg := range args {
		s.args[i] = int8(arg)
	}
	m.visit(&m.next, s)
}

func (m *mover) all() {
	for i := range m.calls {
		if m.from.begun.has(i) {
			m.lateAttempts(i)
		}
	}
	for c := range m.clientCount() {
		m.clientSteps(c)
		m.sessionEnds(c)
	}
	for n := range m.from.sites {
		m.siteSteps(n)
	}
	m.ownerSteps()
}

// lateAttempts are those whose answers are lost, or come too late.
func (m *mover) lateAttempts(i int) {
	r := &m.from.requests[i]
	if r.dead {
		return
	}
	for n := range owner + 1 {
		m.try(func(w *world) bool {
			if m.attempt(w, i, n, false) == written {
				w.requests[i].tried = true
			}
			return true
		}, "call %d reaches node %d unanswered", i, n)
		if r.givenUp {
			m.try(func(w *world) bool { m.attempt(w, i, n, true); return true }, "given-up call %d reaches node %d unanswered", i, n)
		}
	}
}

func (m *mover) clientSteps(c int) {
	cl := &m.from.clients[c]
	i := int(cl.call)
	switch cl.phase {
	case idle:
		m.begin(c)
	case waiting:
		for n := range owner + 1 {
			m.try(func(w *world) bool { return m.answer(w, i, n) }, "call %d is answered by node %d", i, n)
		}
		if m.nextCall(m.from, c) >= 0 {
			m.try(func(w *world) bool {
				w.clients[c].phase, w.requests[i].givenUp = settling, true
				if m.flaw == clientSettlesNothing {
					w.clients[c].phase, w.requests[i].givenUp = idle, false
				}
				return true
			}, "call %d is given up", i)
		}
	case settling:
		for n := range owner + 1 {
			m.try(func(w *world) bool { return m.settle(w, i, n) }, "call %d is settled at node %d", i, n)
		}
	case callingOff:
		for n := range owner + 1 {
			m.try(func(w *world) bool {
				at := w.node(n)
				if w.clients[c].phase = idle; n == owner {
					w.clients[c].takeToken(&at)
				}
				return m.callOff(w, i, n)
			}, "call %d is called off at node %d", i, n)
		}
	}
}

func (m *model) nextCall(w *world, c int) int {
	for i, call := range m.calls {
		if call.client == c && !w.begun.has(i) {
			return i
		}
	}
	return -1
}

// begin has an idle client read, or start its next call. After its last call it needn't read, since the checks read for it everywhere.
func (m *mover) begin(c int) {
	i := m.nextCall(m.from, c)
	if i < 0 {
		return
	}
	start := func(w *world) bool {
		cl, r := &w.clients[c], &w.requests[i]
		r.session, r.causes, r.follows = cl.session, cl.past, cl.earlier
		cl.phase, cl.call, cl.earlier = waiting, uint8(i), cl.earlier|only(i)
		w.begun |= only(i)
		return true
	}
	if m.lies(c) {
		for _, forged := range []token{{}, {0, 1, 1}, {0, 1, 2}, {0, 2, 1}} {
			m.try(func(w *world) bool {
				w.begun, w.requests[i].session = w.begun|only(i), forged
				return true
			}, "call %d begins, with a forged count of %d", i, int(forged.count))
		}
		return
	}
	m.try(start, "call %d begins", i)
	for n := range owner + 1 {
		m.try(func(w *world) bool { return m.read(w, c, n) }, "client %d reads at node %d", c, n)
	}
}

func (cl *client) takeToken(from *node) {
	cl.session, cl.saved = from.token(), from.group.merged
}

func (m *model) read(w *world, c, n int) bool {
	at, cl := w.node(n), &w.clients[c]
	if !m.holds(&at, cl.session) {
		return false
	}
	for key, e := range m.view(&at).keys {
		if e.by != 0 {
			cl.past |= effect(e.call(), key) | w.requests[e.call()].causes
		}
	}
	cl.takeToken(&at)
	return true
}

func (m *model) answer(w *world, i, n int) bool {
	r, cl := &w.requests[i], &w.clients[m.calls[i].client]
	result := m.attempt(w, i, n, false)
	at := w.node(n)
	switch result {
	case written:
		for _, key := range m.keys(m.calls[i], at.group.era) {
			cl.past |= effect(i, key)
		}
	case repeated:
		cl.past |= at.group.merged & effectsOf(i)
	case stale:
		r.dead, cl.phase = !r.tried, idle
		return r.dead || m.flaw == staleMeansNotApplied
	default:
		return false
	}
	cl.takeToken(&at)
	cl.phase = idle
	w.answered |= only(i)
	return true
}

func (m *model) settle(w *world, i, n int) bool {
	at, cl := w.node(n), &w.clients[m.calls[i].client]
	if m.attempt(w, i, n, true) == refused {
		ordinary := m.portable(m.calls[i], 0) && w.group.era+at.group.era+at.sheet.era == 0 && w.names < maxSheets
		if ordinary && m.holds(&at, w.requests[i].session) {
			m.fail("a player can't go on after a lost update")
		}
		return false
	}
	if at = w.node(n); m.flaw != settlingGivesNoToken {
		cl.takeToken(&at)
	}
	cl.phase = idle
	return true
}

// sessionEnds covers session_lost and a program that gives up its session, which both keep what was saved, and a client's successor, which keeps nothing.
func (m *mover) sessionEnds(c int) {
	was := m.from.clients[c]
	i := int(was.call)
	if m.lies(c) || m.nextCall(m.from, c) < 0 {
		return
	}
	if m.from.left.sessions > 0 {
		m.try(func(w *world) bool {
			w.left.sessions--
			cl := &w.clients[c]
			cl.session, cl.past, cl.phase = token{version: was.session.version}, was.past&was.saved, idle
			for j := range m.calls {
				if was.saved&effectsOf(j) == 0 && m.flaw != orderOutlastsSession {
					cl.earlier &^= only(j)
				}
			}
			switch {
			case was.phase == idle || m.flaw == endedSessionCallsNothingOff:
			case m.flaw == endedSessionResends:
				cl.phase, w.requests[i].session, w.requests[i].givenUp = settling, cl.session, true
			default:
				cl.phase = callingOff
			}
			return true
		}, "client %d ends its session", c)
	}
	if m.from.left.successors > 0 && was.phase == waiting {
		m.try(func(w *world) bool {
			w.left.successors--
			w.clients[c] = client{phase: waiting, call: was.call, earlier: only(i)}
			r := &w.requests[i]
			r.session, r.causes, r.follows, r.tried = token{}, 0, 0, true // with no session, it claims no past
			return true
		}, "a successor repeats call %d", i)
	}
}

func (m *mover) siteSteps(n int) {
	m.try(func(w *world) bool { m.update(w, n); return true }, "site %d updates its copy", n)
	was, left := &m.from.sites[n], m.from.left
	if m.newGroup && !was.group.written && was.group.era == 0 && was.sheet.name == 0 {
		m.try(func(w *world) bool { w.sites[n].group.era = 1; return true }, "site %d hears of the deploy", n)
	}
	if was.sheet.name == 0 {
		return
	}
	m.try(func(w *world) bool { m.handIn(w, was.sheet); return true }, "site %d hands in", n)
	if left.delays > 0 {
		m.try(func(w *world) bool { w.left.delays--; w.delayed = was.sheet; return true }, "a hand-in of site %d is delayed", n)
	}
	if left.lists > 0 && !was.sheet.unlisted {
		m.try(func(w *world) bool {
			w.left.lists--
			w.sites[n].sheet.unlisted, w.sites[n].sheet.listed = true, [maxCalls]uint8{}
			return true
		}, "the sheet of site %d outgrows its list", n)
	}
	if left.disks > 0 {
		m.try(func(w *world) bool {
			w.left.disks--
			w.sites[n] = site{node: node{group: w.group}}
			if m.flaw == sheetNameUsedAgain {
				w.sites[n].sheet = sheet{name: was.sheet.name, era: w.group.era}
			}
			return true
		}, "site %d loses its disk", n)
	}
	if left.restarts > 0 {
		m.try(func(w *world) bool { m.restart(w, n, was.node); return true }, "site %d restarts", n)
		m.try(func(w *world) bool { m.restart(w, n, was.image); return true }, "site %d starts from an old folder", n)
	}
}

func (m *model) restart(w *world, n int, disk node) {
	w.left.restarts--
	disk.sheet.sealed = disk.sheet.name != 0 && m.flaw != restartKeepsName
	if m.flaw == copyNotSyncedWithSheet {
		disk.group = group{}
	}
	w.sites[n].node = disk
	w.sites[0].image, w.sites[1].image = node{}, node{}
}

func (m *mover) ownerSteps() {
	from := m.from
	if from.delayed.name != 0 {
		m.try(func(w *world) bool { m.handIn(w, w.delayed); w.delayed = sheet{}; return true }, "the delayed hand-in arrives")
	}
	if from.left.deploys > 0 {
		m.try(func(w *world) bool { w.left.deploys--; m.barrier(w); return true }, "new code writes the group")
	}
	for i, r := range from.requests {
		if from.left.ticks > 0 && from.begun.has(i) && r.id > from.old && r.id < highestID {
			m.try(func(w *world) bool { w.left.ticks--; w.old = r.id + idStep - 1; return true }, "call %d's ID turns 15 minutes old", i)
		}
		if from.left.records > 0 && from.begun.has(i) && r.id > from.known.horizon {
			m.try(func(w *world) bool { w.left.records--; w.expire(r.id); return true }, "IDs up to call %d's expire", i)
		}
	}
	for key, e := range from.group.keys {
		if e.stamp != 0 && !from.live(e) && (e.stamp <= from.old || m.flaw == stampForgottenEarly) {
			m.try(func(w *world) bool {
				w.group.floor, w.group.keys[key].stamp = max(w.group.floor, e.stamp), 0
				w.group.version++
				return true
			}, "key %d's stamp is forgotten", key)
		}
	}
	for name, count := range from.group.counts {
		if from.left.counts > 0 && count > 0 {
			m.try(func(w *world) bool {
				w.left.counts--
				w.group.counts[name] = 0
				w.group.version++
				return true
			}, "sheet %d's count is forgotten", name)
		}
	}
}

func (w *world) expire(id uint8) {
	w.known.horizon, w.known.newest = id, max(w.known.newest, id)
	for i, r := range w.requests {
		if r.id <= id {
			w.known.recorded &^= only(i)
			w.known.fenced &^= only(i)
			w.known.noted &^= only(i)
			w.known.decided[0] &^= only(i)
			w.known.decided[1] &^= only(i)
		}
	}
}
