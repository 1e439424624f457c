package copies

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/session"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A site holds the writes that it has taken in a cut on a sheet, until its copy shows that the owner has them.
//
//   - Nothing that names a Count leaves the node before that is synced, be it an answer or an offer. So a Count has one meaning, across crashes too.
//   - A disk that may have gone back could have shown a higher Count than it holds. Its sheets are therefore sealed: they are handed in, and never added to.
//   - A sheet may outlast its copy. It is then shown to nobody, and ends on the owner's word.

// offerEvery is how often a sheet is offered to an owner that seems to be in reach.
const offerEvery = 500 * time.Millisecond

type sheet struct {
	state.Sheet
	lineage uint64 // of the disk, when the sheet began

	keeper   *Keeper
	group    state.Group
	bytes    int
	counted  time.Duration // up to when the Left of those has been counted down
	synced   turn.Mark     // covers all its writes
	view     *state.Draft  // the copy with the sheet laid over it, or nil until that is needed
	replaced int           // bytes of the writes whose records only the view still has
	offerAt  time.Duration
	offering bool
	judged   uint64 // the Count that the owner has last taken or refused
	saved    uint64 // the last that it has taken
}

// listed is added to a write's number, for the key of its ID.
const listed = 1 << 63

// Code is for the sheet's head. On disk that has the number zero, and each write has its own.
func (s *sheet) Code(c *wire.Coder) {
	s.CodeHead(c)
	if wire.Fixed64(c, &s.lineage); wire.More(c, s.Layout != 0) {
		s.Terms.Code(c)
	}
}

// storedWrite is a write on disk. How much of its lifetime has passed is not known after a restart.
type storedWrite struct{ *state.SheetWrite }

func (w storedWrite) Code(c *wire.Coder) {
	if w.SheetWrite.Code(c); wire.More(c, w.Left != 0) {
		wire.Int(c, &w.Left)
	}
}

func (s *sheet) keyOf(number uint64) []byte { return keyspace.Sheet.Numbered(number, string(s.group)) }

func (k *Keeper) openSheets() {
	k.Disk.Scan(keyspace.Sheet.Start(), keyspace.Sheet.End(), func(key, value []byte) bool {
		number, group := keyspace.Split(key)
		if number == 0 {
			wire.MustDecode(value, k.addSheet(state.Group(group)))
			return true
		}
		if s := k.sheets[state.Group(group)]; number >= listed {
			s.IDs = append(s.IDs, value...)
			k.listBytes.Add(len(value))
			return true
		}
		var w state.SheetWrite
		wire.MustDecode(slices.Clone(value), storedWrite{&w})
		k.sheets[state.Group(group)].append(&w)
		return true
	})
	for _, s := range k.sheetsInOrder {
		s.review()
	}
	frames.Handle(k.Links.Inbox, k.onSheetInquiry)
}

func (k *Keeper) addSheet(group state.Group) *sheet {
	s := &sheet{keeper: k, group: group, counted: k.Now()}
	k.sheets[group], k.sheetsInOrder = s, append(k.sheetsInOrder, s)
	return s
}

func (r *replica) beginSheet(functionVersion uint64) *sheet {
	k := r.keeper
	s := k.addSheet(r.group)
	s.FunctionVersion, s.lineage, k.lastNonce = functionVersion, k.Guard.Lineage(), state.NextNonce(k.lastNonce, k.Rand)
	s.SheetName = state.SheetName{Born: r.Header.Born, Seq: r.Header.Position.Seq, Node: k.Self, Incarnation: k.Guard.Incarnation(), Nonce: k.lastNonce}
	if k.Links.Version() >= version.Fifth {
		s.Terms = state.Terms{Layout: k.invoker.Layout(r.group, functionVersion), Writer: r.Header.FunctionVersion, OfPlayers: true}
		if k.Time.DoubtAlone() == "" {
			s.Generation = k.Time.Generation()
		}
	}
	return s
}

func (s *sheet) sealed() bool {
	return s.lineage != s.keeper.Guard.Lineage() && !mutant.On("a site adds to a sheet that may be old")
}

func (s *sheet) storeHead() {
	s.keeper.Disk.Set(s.keyOf(0), wire.Encode(s))
	s.synced = s.keeper.Dirty()
}

// answer counts a write. A sheet whose list finds no room goes on without one, and then passes a change of code only by its methods.
func (s *sheet) answer(id state.RequestID, method string, caller call.Caller) {
	k, before := s.keeper, len(s.IDs)
	s.OfPlayers = s.OfPlayers && (caller.Player() != "" || mutant.On("a server's sheet passes for a player's"))
	mayList := s.Layout != 0 && s.Count < uint64(k.limits.Listed) && k.listBytes.Total() < k.limits.SheetBytes
	if s.Answer(id, method, mayList); s.Listed() {
		k.Disk.Set(s.keyOf(listed+s.Count), []byte(id.UUID()))
	} else if before > 0 {
		s.deleteIDs(s.Count - 1)
	}
	k.listBytes.Add(len(s.IDs) - before)
}

func (s *sheet) deleteIDs(count uint64) {
	for number := range count {
		s.keeper.Disk.Delete(s.keyOf(listed + number + 1))
	}
}

func (s *sheet) append(w *state.SheetWrite) {
	s.Writes = append(s.Writes, *w)
	s.count(w, 1)
}

// count adds a write to the sums of bytes, or with -1 takes it off.
func (s *sheet) count(w *state.SheetWrite, times int) {
	k, by, caller := s.keeper, times*w.Bytes(), w.Cause.Caller
	s.bytes += by
	k.sheetBytes.Add(by)
	if k.bytesOf[caller] += by; k.bytesOf[caller] == 0 {
		delete(k.bytesOf, caller)
	}
}

// find gives the place of a key's write, or -1.
func (s *sheet) find(key string) int {
	return slices.IndexFunc(s.Writes, func(w state.SheetWrite) bool { return w.Effect.Key == key })
}

// take puts a write in the place of its key's last. It has been counted.
func (s *sheet) take(w *state.SheetWrite) {
	if i := s.find(w.Effect.Key); i >= 0 {
		s.keeper.Disk.Delete(s.keyOf(s.Writes[i].Number))
		s.count(&s.Writes[i], -1)
		s.replaced += s.Writes[i].Bytes()
		s.Writes = slices.Delete(s.Writes, i, i+1)
	}
	if w.Number = s.Count; s.Layout != 0 && w.Effect.At != 0 {
		w.Left = max(w.Effect.N, 0)
	}
	s.countDown()
	s.append(w)
	s.keeper.Disk.Set(s.keyOf(w.Number), wire.Encode(storedWrite{w}))
	if s.view != nil && s.replaced <= s.bytes {
		s.view.MergeWrite(&s.Sheet, w)
	} else {
		s.view = nil
	}
}

// countDown takes the time that has passed off the lifetimes of its puts. None comes to zero, which stands for no lifetime.
func (s *sheet) countDown() {
	passed := (s.keeper.Now() - s.counted).Truncate(time.Millisecond)
	s.counted += passed
	for i := range s.Writes {
		if w := &s.Writes[i]; w.Left != 0 {
			w.Left = cmp.Or(w.Left-passed.Milliseconds(), -1)
		}
	}
}

// shownSheet gives the sheet that the site's callers see, or nil.
func (r *replica) shownSheet() *sheet {
	if s := r.keeper.sheets[r.group]; s != nil && r.Header.Born == s.Born && r.Header.Position.Seq >= s.Seq {
		return s
	}
	return nil
}

// shown gives the state that they see.
func (r *replica) shown() (*state.Header, state.Keys) {
	if r.shownSheet() == nil {
		return &r.Header, r
	}
	view := r.view()
	return &view.Header, view
}

// view is that as a draft. Its version rises with each write of the sheet, so that watchers wake.
func (r *replica) view() *state.Draft {
	s := r.shownSheet()
	if s == nil {
		return state.NewDraft(r.Header, r)
	}
	if s.view == nil {
		s.view, s.replaced = state.NewDraft(r.Header, r), 0
		s.view.LaySheet(&s.Sheet)
	}
	s.view.Header.Version = r.Header.Version + s.Count
	return s.view
}

// shownMarks stand for the sheet in that.
func (r *replica) shownMarks() session.SheetMarks {
	if s := r.shownSheet(); s != nil {
		return session.SheetMarks{s.SheetMark}
	}
	return nil
}

// unsynced is an answer that waits for its sheet's sync.
type unsynced struct{ request *Request }

func (u *unsynced) end(a *route.Answer) {
	if q := u.request; q != nil {
		u.request = nil
		q.Done(a)
	}
}

// answerOnceSynced sends a request's answer once all that the site shows is on its disk.
func (r *replica) answerOnceSynced(q *Request) {
	k := r.keeper
	s := k.sheets[r.group]
	if s == nil || s.synced <= k.Synced() || mutant.On("a site shows an unsynced sheet") {
		q.Done(&q.answer)
		return
	}
	u := &unsynced{q}
	k.unsynced = append(k.unsynced, u)
	k.Await(s.synced, func() { u.end(&q.answer) })
}

func (k *Keeper) tickUnsynced(u *unsynced) (more bool) {
	if q := u.request; q != nil && (k.Now() >= q.arrived+q.Timeout || q.Eviction.Due()) {
		a := route.Refusal(call.Timeout, "the disk of %s has yet to sync the writes that it has taken in a cut", k.Links.Name(k.Self))
		a.Err.MaybeApplied = q.Writes
		u.end(a)
	}
	return u.request != nil
}

// review follows a change of the copy.
func (s *sheet) review() {
	s.view = nil
	switch r := s.keeper.copies[s.group]; {
	case r == nil || !r.Header.Exists() || r.Header.Born == s.Born && r.Header.Position.Seq < s.Seq:
	case r.Header.Born == s.Born && state.MergedCount(r, s.SheetName) >= s.Count:
		s.end(true)
	case !s.Fits(&r.Header, r) && !mutant.On("a site keeps a sheet that doesn't fit"):
		s.end(false)
	}
}

func (s *sheet) end(saved bool) {
	k := s.keeper
	for i := range s.Writes {
		k.Disk.Delete(s.keyOf(s.Writes[i].Number))
		s.count(&s.Writes[i], -1)
	}
	if s.Listed() {
		s.deleteIDs(s.Count)
	}
	k.Disk.Delete(s.keyOf(0))
	k.listBytes.Add(-len(s.IDs))
	if delete(k.sheets, s.group); !saved {
		if !mutant.On("a site's next sheet vouches for one that it has dropped") {
			k.lastNonce = 0
		}
		k.SheetsDropped++
		k.Log.Warn("writes that this node took in a cut can't be saved: their group was replaced or migrated, other code has decided one of them, or the cut outlasted them", "group", string(s.group), "keys", len(s.Writes))
	}
}

func (s *sheet) ended() bool { return s.keeper.sheets[s.group] != s }

// awaitsCopy reports whether the owner has all of the sheet.
func (s *sheet) awaitsCopy() bool { return s.saved == s.Count }

func (s *sheet) tick() (more bool) {
	k := s.keeper
	r := k.copies[s.group]
	if s.ended() || s.offering || k.Now() < s.offerAt || k.Health.Isolated() || r != nil && (r.ownerOutOfReach() || s.awaitsCopy() && r.unfed()) {
		return !s.ended()
	}
	s.offering = true
	s.countDown()
	c, count := &route.Call{Group: s.group, Op: route.HandIn, Argument: wire.Encode(&s.Sheet)}, s.Count
	k.Await(s.synced, func() {
		k.rooms.Send(c, route.Options{Timeout: 4 * offerEvery}, func(a *route.Answer) { s.offered(count, a) })
	})
	return true
}

// offered leaves it to a copy to end the sheet, or its callers would miss the writes if the site were cut off again meanwhile.
func (s *sheet) offered(count uint64, a *route.Answer) {
	s.offering, s.offerAt = false, s.keeper.Now()+offerEvery
	refused := a.Err != nil && (a.Err.Code == call.Conflict || a.Err.Code == call.NotFound)
	switch r := s.keeper.copies[s.group]; {
	case s.ended() || a.Err != nil && !refused:
	case r != nil && r.Header.Exists():
		if s.judged = count; !refused {
			s.saved = count
		}
		r.renew(false)
	case refused || count == s.Count:
		s.end(!refused)
	}
}

// onSheetInquiry changes nothing: the token that the owner asks about may be false.
func (k *Keeper) onSheetInquiry(from frames.Sender, inquiry *SheetInquiry) {
	s := k.sheets[inquiry.Group]
	if s == nil || !(session.SheetMarks{s.SheetMark}).Covers(inquiry.Mark) {
		k.Links.Send(from.ID, (*SheetDenial)(inquiry))
	}
}

// Sheets counts the groups with writes that only this node holds.
func (k *Keeper) Sheets() int { return len(k.sheets) }

// SheetInquiry asks a site whether it holds writes that a session has seen there.
type SheetInquiry struct {
	Group state.Group
	Mark  state.SheetMark
	Asked time.Duration // on the owner's clock
}

// Kind implements wire.Message.
func (*SheetInquiry) Kind() wire.Kind { return wire.SheetInquiry }

// Bucket keeps the message to its group's lane.
func (m *SheetInquiry) Bucket() wire.Bucket { return m.Group.Bucket() }

// Code implements wire.Value.
func (m *SheetInquiry) Code(c *wire.Coder) {
	wire.String(c, &m.Group)
	m.Mark.Code(c)
	wire.Int(c, &m.Asked)
}

// SheetDenial says that it doesn't. If it does, it hands them in.
type SheetDenial SheetInquiry

// Kind implements wire.Message.
func (*SheetDenial) Kind() wire.Kind { return wire.SheetDenial }

// Bucket keeps the message to its group's lane.
func (m *SheetDenial) Bucket() wire.Bucket { return m.Group.Bucket() }

// Code implements wire.Value.
func (m *SheetDenial) Code(c *wire.Coder) { (*SheetInquiry)(m).Code(c) }
