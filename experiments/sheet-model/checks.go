package main

// The promises. They compare which calls wrote what, and never stamps.

// checkStep plays every reader at once: one that read at any node before the step reads, after it, at each node that serves its token.
func (m *model) checkStep(before, after *world) {
	if before.group == after.group && before.sites == after.sites {
		return
	}
	for n := range owner + 1 {
		first := before.node(n)
		saw := m.view(&first)
		for o := range owner + 1 {
			if second := after.node(o); m.holds(&second, first.token()) {
				sees := m.view(&second)
				m.checkReads(after, &saw, &sees)
			}
		}
	}
	for i := range m.calls {
		fresh := after.group.merged &^ before.group.merged & effectsOf(i)
		if fresh != 0 && before.group.merged&effectsOf(i) != 0 && (after.group.era > 0 || m.newGroup) {
			m.fail("a request takes effect twice")
		}
		for j := i + 1; fresh != 0 && j < len(m.calls); j++ {
			if m.calls[j].client == m.calls[i].client && before.answered.has(j) && !m.portable(m.calls[i], 0) && !m.portable(m.calls[i], after.group.era) {
				m.fail("a write that only the owner runs comes after its client's next")
			}
		}
	}
}

// checkReads compares two reads of one session.
func (m *model) checkReads(w *world, saw, sees *group) {
	for key, now := range sees.keys {
		was := saw.keys[key]
		if was.by != 0 {
			m.checkCovers(w, sees, effect(was.call(), key), "a reader goes back")
		}
		if now.by == 0 || now.by == was.by || !w.live(was) && !w.live(now) {
			continue
		}
		if saw.merged&effect(now.call(), key) != 0 {
			m.fail("a replaced value comes back")
		}
		for j := range m.calls {
			if w.requests[j].follows.has(now.call()) && saw.merged&effectsOf(j) != 0 {
				m.fail("a write takes effect after its client's next")
			}
		}
	}
}

// checkCovers demands that a view shows each effect, or one that may replace it.
func (m *model) checkCovers(w *world, view *group, wanted effects, fault string) {
	for i := range m.calls {
		for key, e := range view.keys {
			if wanted&effect(i, key) == 0 || e.call() == i || w.requests[i].end <= w.old && !w.live(e) {
				continue
			}
			if e.by == 0 || m.precedes(w, e.call(), key, i) {
				m.fail(fault)
			}
		}
	}
}

// precedes reports whether call i's write of a key must not replace call j's.
func (m *model) precedes(w *world, i, key, j int) bool {
	sameClient := i < j && m.calls[i].client == m.calls[j].client && !m.lies(m.calls[i].client)
	return sameClient || w.requests[j].causes&effect(i, key) != 0
}

func (m *model) checkWorld(w *world) {
	for n := range owner + 1 {
		at := w.node(n)
		view := m.view(&at)
		for key, e := range view.keys {
			if m.players && !m.lies(key) && e.stamp >= highestID {
				m.fail("a false ID locks another player out")
			}
			if e.by == 0 {
				continue
			}
			m.checkCovers(w, &view, w.requests[e.call()].causes, "a write shows without its cause")
			if m.calls[e.call()].key == both {
				m.checkCovers(w, &view, effectsOf(e.call()), "a write shows in part")
			}
		}
		for _, cl := range w.clients {
			if cl.past != 0 && m.holds(&at, cl.session) {
				m.checkCovers(w, &view, cl.past, "a session misses what it wrote or saw")
			}
		}
	}
	m.checkHealing(*w)
}

// checkHealing ends all cuts. The nodes must agree, and a session may be refused only for a loss that the promise names.
func (m *model) checkHealing(w world) {
	for _, s := range w.sites {
		m.handIn(&w, s.sheet)
		m.handIn(&w, s.sheet) // a site offers its sheet until it is in
	}
	for n := range w.sites {
		if m.update(&w, n); w.sites[n].sheet.counts != (counts{}) {
			m.fail("a sheet outlasts the cut")
		}
	}
	spent := w.left.disks < m.left.disks || w.left.restarts < m.left.restarts || w.left.counts < m.left.counts
	clash := w.met[0]&w.met[1] != 0 || w.known.horizon > 0 || w.left.lists < m.left.lists
	if m.ownKeys {
		clash = clash && (w.known.unportable != [2]bool{} || w.known.unrun)
	}
	if spent || (w.group.era > 0 || m.newGroup) && clash || w.group.floor > 0 && m.hasLastingPut() {
		return
	}
	at := w.node(owner)
	for _, cl := range w.clients {
		if !m.holds(&at, cl.session) {
			m.fail("a session is lost for no reason")
		}
	}
}
