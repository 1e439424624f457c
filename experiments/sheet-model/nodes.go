package main

// The rules for nodes.

// An outcome is what an attempt is told.
type outcome uint8

const (
	refused outcome = iota // no_quorum, session_behind and the like: it decides nothing
	stale
	written
	repeated // the request is recorded
	settled  // no attempt can take effect after what this answer's token names
)

func (m *model) stamp(g *group, key int) uint8 {
	if g.keys[key].stamp == 0 && m.flaw != noFloor {
		return g.floor
	}
	return g.keys[key].stamp
}

// clashes reports whether other code may have decided a request that a sheet has answered, and the group has yet to take.
func (m *model) clashes(w *world, s *sheet) bool {
	g, known := &w.group, &w.known
	unportable, unrun := known.unportable[1-s.era] && m.flaw != unportableIsNoClash, known.unrun && m.flaw != unrunIsNoClash
	if m.ownKeys && !unportable && !unrun {
		return false
	}
	if s.unlisted {
		return s.era != g.era || s.turns != g.turns && m.flaw != unlistedSheetFollowsOtherCode
	}
	unknown := known.horizon
	if m.flaw != listedSheetFollowsUnlisted {
		unknown = max(unknown, known.handed)
	}
	for i, count := range s.listed {
		id := w.requests[i].id
		if count <= g.counts[s.name] || s.era == g.era && id > g.mark {
			continue
		}
		if known.decided[1-s.era].has(i) || id <= unknown && m.flaw != sheetPassesHorizon {
			return true
		}
	}
	return false
}

func (w *world) decide(i int, era uint8) {
	w.known.decided[era] |= only(i)
	w.met[era] |= only(i)
}

// fits reports whether a sheet may be laid over the owner's group.
func (m *model) fits(w *world, s *sheet) bool {
	if m.clashes(w, s) && m.flaw != sheetPassesBarrier {
		return false
	}
	g := &w.group
	for key, e := range s.keys {
		lasting := e.end == forever || e.end != 0 && m.flaw == briefPutMustFit
		if lasting && g.keys[key].stamp == 0 && e.stamp <= m.stamp(g, key) && m.flaw != oldPutDroppedAlone {
			return false
		}
	}
	return true
}

// view lays a node's sheet over its group.
func (m *model) view(n *node) group {
	g := n.group
	for key, e := range n.sheet.keys {
		if e.stamp > m.stamp(&g, key) || e.stamp != 0 && m.flaw == lastMergeWins {
			g.keys[key] = e
		}
	}
	g.merged |= n.sheet.merged
	return g
}

func (m *model) holds(n *node, t token) bool {
	version := n.group.version >= t.version || m.flaw == tokenLacksVersion
	count := max(n.group.counts[t.sheet], n.sheet.counts[t.sheet]) >= t.count || m.flaw == tokenLacksSheet
	return version && count
}

// handIn is the owner's one commit of a sheet.
func (m *model) handIn(w *world, s sheet) {
	if w.group.counts.include(s.counts) || !m.fits(w, &s) {
		return
	}
	if m.flaw == sheetInParts && s.keys[0].stamp > m.stamp(&w.group, 0) && s.keys[1].stamp > m.stamp(&w.group, 1) {
		s.keys[0], s.counts, s.merged = entry{}, counts{}, effect(s.keys[1].call(), 1)
	}
	before := w.group
	w.group = m.view(&node{w.group, s})
	w.group.version++
	for name, count := range s.counts {
		w.group.counts[name] = max(w.group.counts[name], count)
	}
	for _, e := range s.keys {
		if e.stamp != 0 && !m.bareSheets && w.requests[e.call()].id > w.known.horizon {
			w.known.recorded |= only(e.call())
			w.decide(e.call(), s.era)
		}
	}
	for i, count := range s.listed {
		if count > 0 && w.requests[i].id > w.known.horizon && !w.known.recorded.has(i) && m.flaw != mergeNotesNothing {
			w.known.noted |= only(i)
			w.decide(i, s.era)
		}
	}
	if s.unlisted {
		w.known.handed = max(w.known.handed, s.top)
	}
	if s.era != w.group.era {
		if w.group.turns++; m.flaw != mergeLeavesMark {
			w.group.mark = max(w.group.mark, s.top)
		}
		if s.unlisted && m.flaw != unlistedMergeExpiresNothing {
			w.known.horizon = max(w.known.horizon, w.known.handed)
		}
	}
	w.known.newest = max(w.known.newest, s.top)
	if w.group.written = m.newGroup; s.era > w.group.era && before.keys != w.group.keys {
		w.left.deploys--
		m.barrier(w)
	}
}

// update gives a site the owner's state.
func (m *model) update(w *world, n int) {
	s := &w.sites[n]
	s.group = w.group
	unfit := !m.fits(w, &s.sheet) && m.flaw != siteKeepsUnfitSheet
	if unfit || s.group.counts.include(s.sheet.counts) {
		s.sheet = sheet{}
	}
}

func (m *model) barrier(w *world) {
	w.group.era++
	w.group.written = m.newGroup
	w.group.turns++
	w.group.version++
	w.group.mark = w.known.newest
	if m.flaw != barrierExpiresNothing {
		w.known.horizon = max(w.known.horizon, w.known.handed)
	}
}

// portable reports whether the code of an era lets a site run a write.
func (m *model) portable(c call, era uint8) bool {
	switch {
	case c.key == both && m.flaw != severalKeysSettleWhenStale && m.flaw != severalKeysMergeWhenStale:
		return false
	case m.foreign(c) && m.flaw != anyPlayersKey:
		return false
	}
	return !m.reads(c, era) || m.flaw == siteTakesReadingWrite
}

// attempt runs an attempt of a call at a node.
func (m *model) attempt(w *world, i, n int, givenUp bool) outcome {
	at := w.node(n)
	if t := w.requests[i].session; !m.holds(&at, t) && m.flaw != writeIgnoresToken {
		m.turnAway(w, n, t)
		return refused
	}
	if n == owner {
		return m.attemptAtOwner(w, i, givenUp)
	}
	return m.attemptAtSite(w, i, n, givenUp)
}

// turnAway does nothing, unless a flaw has a node believe a token that it can't serve.
func (m *model) turnAway(w *world, n int, t token) {
	if n == owner && m.flaw == ownerNotesTokensCount {
		w.group.counts[t.sheet] = t.count
	}
	if n != owner && m.flaw == tokenEndsShorterSheet && w.sites[n].sheet.name == t.sheet {
		w.sites[n].sheet = sheet{}
	}
}

func (m *model) attemptAtOwner(w *world, i int, givenUp bool) outcome {
	c, id, known := m.calls[i], w.requests[i].id, &w.known
	portable, expired := m.portable(c, w.group.era), id <= known.horizon
	switch {
	case known.recorded.has(i):
		return repeated
	case known.noted.has(i) && known.decided[1-w.group.era].has(i):
		if givenUp {
			return settled
		}
		return refused
	case !givenUp && (expired || known.fenced.has(i)):
		return refused
	case givenUp && (known.fenced.has(i) || !portable || m.flaw == ownerFencesPortableWrite):
		if !known.fenced.has(i) && m.flaw != fenceIsNoClash {
			w.decide(i, w.group.era)
			m.noteUnportable(w, c)
		}
		return m.fence(w, i)
	case expired && m.flaw == expiredWriteIsSettled:
		return settled
	case expired && id <= w.group.mark && m.flaw != expiredWriteAlwaysRuns:
		known.unrun = m.ownKeys
		return settled
	}
	result := m.run(w, i, &w.group, !portable && m.raises(c), givenUp)
	if result == stale && givenUp { // which is recorded, with no effect
		w.decide(i, w.group.era)
		return m.fence(w, i)
	}
	if result == written {
		w.group.version++
		w.group.written = m.newGroup
		m.noteUnportable(w, c)
		known.recorded |= only(i)
		w.decide(i, w.group.era)
		known.newest = max(known.newest, id)
	}
	return result
}

// noteUnportable passes over a call that always reads, since no sheet has its method.
func (m *model) noteUnportable(w *world, c call) {
	if m.ownKeys && c.kind != reading && !m.portable(c, w.group.era) {
		w.known.unportable[w.group.era] = true
	}
}

func (m *model) fence(w *world, i int) outcome {
	if !w.known.fenced.has(i) && m.flaw != settlingLeavesNoFence {
		w.known.fenced |= only(i)
		w.known.newest = max(w.known.newest, w.requests[i].id)
	}
	return settled
}

// takes reports whether a cut-off site may decide on a call.
func (m *model) takes(w *world, i, n int) bool {
	g, s := &w.sites[n].group, &w.sites[n].sheet
	if s.name != 0 && s.era != g.era {
		return false
	}
	return m.portable(m.calls[i], g.era) && (w.requests[i].id > g.mark || m.flaw == siteIgnoresMark)
}

func (m *model) attemptAtSite(w *world, i, n int, givenUp bool) outcome {
	s, id := &w.sites[n], w.requests[i].id
	if !m.takes(w, i, n) {
		if givenUp && m.flaw == siteSettlesAnyWrite {
			return settled
		}
		return refused
	}
	if givenUp && m.flaw == siteSettlesNothing {
		return refused
	}
	before := m.view(&s.node)
	after := before
	result := m.run(w, i, &after, false, givenUp)
	noted := false
	if result == stale && givenUp {
		result, noted = settled, (id > s.sheet.top || m.lists(&s.sheet) && s.sheet.listed[i] == 0) && m.flaw != sheetOmitsSettledID
	}
	if after.keys == before.keys && !noted {
		return result
	}
	if m.reads(m.calls[i], s.group.era) && before.keys != w.group.keys {
		m.fail("a write decides on a value that is not the latest")
	}
	if !m.countWrite(w, s) {
		return refused
	}
	for key, e := range after.keys {
		if e != before.keys[key] {
			s.sheet.keys[key] = e
			s.sheet.merged |= effect(i, key)
		}
	}
	if s.sheet.top = max(s.sheet.top, id); m.lists(&s.sheet) {
		s.sheet.listed[i] = s.sheet.counts[s.sheet.name]
		w.met[s.sheet.era] |= only(i)
	}
	return result
}

// lists is false too in a scene with no deploy, where a list would only add states.
func (m *model) lists(s *sheet) bool { return !s.unlisted && m.left.deploys > 0 }

// countWrite names the sheet if it needs a name. It fails only at the search's bound on names.
func (m *model) countWrite(w *world, s *site) bool {
	if w.left.restarts > 0 {
		s.image = s.node
	}
	if s.sheet.name == 0 || s.sheet.sealed {
		if w.names == maxSheets {
			return false
		}
		w.names++
		s.sheet.name, s.sheet.era, s.sheet.turns, s.sheet.sealed = w.names, s.group.era, s.group.turns, false
	}
	s.sheet.counts[s.sheet.name]++
	return true
}

// run applies a call to a view, if its stamp allows.
func (m *model) run(w *world, i int, g *group, raise, givenUp bool) outcome {
	c, r := m.calls[i], &w.requests[i]
	keys, highest := m.keys(c, g.era), uint8(0)
	for _, key := range keys {
		highest = max(highest, m.stamp(g, key))
	}
	stamp, inPart := r.id, givenUp && len(keys) > 1 && m.flaw == severalKeysMergeWhenStale
	switch {
	case raise && m.flaw == ownersWriteNotRaised:
	case raise && (m.foreign(c) || m.flaw == raisedWriteIgnoresID):
		stamp = highest + 1
	case raise:
		stamp = max(stamp, highest+1)
	case stamp > highest || inPart:
	case stamp == highest && g.keys[keys[0]].stamp == stamp: // another attempt's work
	case m.flaw == staleWriteIsRaised:
		stamp = highest + 1
	case m.flaw == staleWriteIsAnswered:
		return written
	default:
		return stale
	}
	e := entry{stamp: stamp, end: m.end(w, c, stamp), by: uint8(i + 1)}
	for _, key := range keys {
		// Causes belong to a request, so a turning one claims none: its run under the old code read nothing.
		if seen := g.keys[key]; m.reads(c, g.era) && c.kind != turning && seen.by != 0 && seen.by != e.by {
			r.causes |= effect(seen.call(), key)
		}
		if raise || stamp > m.stamp(g, key) {
			g.keys[key] = e
			g.merged |= effect(i, key)
			r.end = max(r.end, e.end)
		}
	}
	return written
}

func (m *model) end(w *world, c call, stamp uint8) uint8 {
	switch {
	case c.kind == remove:
		return 0
	case c.kind != brief:
		return forever
	case m.flaw == lifeRunsFromArrival:
		return max(stamp, w.old+idStep)
	}
	return stamp
}

// callOff settles a call whose session has ended, and runs nothing.
func (m *model) callOff(w *world, i, n int) bool {
	if n == owner {
		m.fence(w, i)
		return true
	}
	return m.portable(m.calls[i], w.sites[n].group.era) || m.flaw == siteCallsOffAnyWrite
}
