package groups

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Work on idle groups begins with a scan of the node's seats, a slice at a time. No index by peer is kept:
// it would cost every move several writes on every seat. A lost disk has every node search its seats, and that is done beside its turns.
const (
	seatsPerSlice  = 1024
	foundPerSlice  = 256
	startsPerSlice = 32
	auditsAtOnce   = 16
)

// sweep is one pass over the node's seats.
type sweep struct {
	pick   func(state.Group, *core.Seat) bool
	start  func(g *group, done func())
	atOnce int
	end    func() // may be nil
	// sieve, if set, gives a test for core.Search that all seats worth picking pass.
	sieve func() func(*core.Seat) bool
	below state.Group // if set, the pass may end there

	queue              []state.Group
	cursor             state.Group
	scanned, searching bool
	running            int
}

func (w *sweep) mayScan() bool { return !w.scanned && !w.searching && len(w.queue) < w.atOnce }

type sweeper struct {
	sweeps    []*sweep
	auditing  bool
	lost      []member.ID
	inspectAt time.Duration
	repairer
	spreader
	entries entrySearch
	scrub   scrub
}

// audit tells a node that was away for long that some of its seats have been replaced.
type audit struct{}

func (*audit) Kind() wire.Kind  { return wire.Audit }
func (*audit) Code(*wire.Coder) {}

func (s *Server) startSweeper() {
	frames.Handle(s.Links.Inbox, func(frames.Sender, *audit) { s.auditAll() })
	if slices.ContainsFunc(s.catalog.Members(), func(m member.Member) bool { return m.Incarnation > 1 || m.Standing != member.Active }) {
		s.Repair()
	} else if s.table.Store.Seats > 0 {
		s.CheckDomains()
	}
}

// Sweep does a slice of each sweep, and reports whether more could be done at once.
func (s *Server) Sweep() (more bool) {
	turn.Visit(&s.sweeps, func(w *sweep) bool {
		if w.mayScan() {
			s.scanSlice(w)
		}
		room := func() bool {
			return w.running < s.throttled(w.atOnce) && s.table.Changes() < maxChanges/2
		}
		for n := 0; n < startsPerSlice && len(w.queue) > 0 && room(); n++ {
			if r := s.table.Get(w.queue[0]); r != nil {
				w.running++
				w.start(s.group(r), func() { w.running-- })
			}
			w.queue = w.queue[1:]
		}
		if w.scanned && len(w.queue) == 0 && w.running == 0 {
			if w.end != nil {
				w.end()
			}
			return false
		}
		more = more || len(w.queue) > 0 && room() || w.mayScan()
		return true
	})
	return s.returnSome() || more
}

func (s *Server) scanSlice(w *sweep) {
	offer := func(name state.Group, seat *core.Seat) {
		if w.pick(name, seat) {
			w.queue = append(w.queue, name)
		}
	}
	advance := func(next state.Group) { w.cursor, w.scanned = next, next == "" || w.below != "" && next >= w.below }
	if w.sieve == nil {
		advance(s.table.Scan(w.cursor, seatsPerSlice, offer))
		return
	}
	w.searching = true
	s.table.Search(w.cursor, foundPerSlice, w.sieve(), func(found []state.Group, next state.Group) {
		for _, name := range found {
			s.table.Peek(name, func(seat *core.Seat) { offer(name, seat) })
		}
		w.searching = false
		advance(next)
	})
}

// throttled scales background work down as nodes grow late, so that it never turns a busy moment into an outage.
func (s *Server) throttled(n int) int {
	const tolerated = 20 * time.Millisecond
	if s.router.Overloaded && !s.Links.Pressed {
		n /= 16
	}
	return max(n*int(tolerated)/int(max(s.Health.Slack(), tolerated)), 4)
}

// OnUp brings a node that is back up to date, and gives it back its groups.
func (s *Server) OnUp(node member.ID) {
	s.welcomeBack(node)
	if i := slices.Index(s.lost, node); i >= 0 {
		s.lost = slices.Delete(s.lost, i, i+1)
		s.Links.Send(node, &audit{})
	}
	if m := s.catalog.Member(node); m != nil && m.Kind == member.Regional && !mutant.On("system groups stay where a repair has put them") {
		s.RegionalJoined()
	}
	s.hurryRepair()
}

func (s *Server) auditAll() {
	if s.auditing {
		return
	}
	s.auditing = true
	s.sweeps = append(s.sweeps, &sweep{
		atOnce: auditsAtOnce, pick: func(state.Group, *core.Seat) bool { return true },
		start: s.audit, end: func() { s.auditing = false },
	})
}

func (s *Server) tickSweeper() {
	if now := s.Now(); now >= s.inspectAt {
		s.inspectAt = now + time.Second
		for _, name := range s.Health.Down() {
			if node := member.IDOf(name); s.Health.Lost(node) && s.Guard.SharesWith(node) && !slices.Contains(s.lost, node) {
				s.lost = append(s.lost, node)
				s.Repair()
			}
		}
	}
	s.tickRepair()
	s.tickEntries()
	s.tickScrub()
	s.tickSpread()
}
