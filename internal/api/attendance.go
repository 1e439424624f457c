package api

import (
	"slices"
	"sync"
	"time"

	"tagalong/internal/api/frame"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

const (
	// The groups' rolls leave in so many steps of a period, and new players are reported at the next.
	rollSteps = 20
	// A phone that loses its signal closes nothing. So a quiet socket is pinged, and one that stays silent counts as away.
	pingAfter = function.RollPeriod / 2
	awayAfter = function.RollPeriod * 7 / 4
)

// rolls has the players whose watches count as attendance. A goroutine reports them to their groups, for as long as there are any.
type rolls struct {
	mu       sync.Mutex
	byGroup  map[call.Group]roll // nil while there is no such goroutine
	steps    [rollSteps][]call.Group
	added    int // groups, which take the steps in turn
	arrivals map[call.Group][]string
}

// A roll has each player's watches. It keeps one that has ended until it has been counted: a cursor's are cancelled and made again.
type roll map[string][]attendingWatch

type attendingWatch struct {
	*watch
	counted bool
}

// attend follows each of a watch's reads, since a deploy may have changed what counts.
func (w *watch) attend() {
	s := w.socket.server
	if w.Caller.Kind != call.Player || !s.isAttendance(&w.Request) {
		return
	}
	r, player := &s.rolls, w.Caller.ID
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.onRoll || w.ended.Load() {
		return
	}
	w.onRoll = true
	if r.byGroup == nil {
		r.byGroup, r.arrivals = map[call.Group]roll{}, map[call.Group][]string{}
		go s.callRolls()
	}
	if r.byGroup[w.Group] == nil {
		r.added = (r.added + 1) % rollSteps
		r.byGroup[w.Group], r.steps[r.added] = roll{}, append(r.steps[r.added], w.Group)
	}
	players := r.byGroup[w.Group]
	if players[player] == nil {
		r.arrivals[w.Group] = append(r.arrivals[w.Group], player)
	}
	players[player] = append(slices.DeleteFunc(players[player], attendingWatch.isOver), attendingWatch{watch: w})
}

func (s *Server) isAttendance(req *call.Request) bool {
	known := s.known.Load()
	return known != nil && known.attendedBy[req.Group.Function] == req.Method
}

func (w attendingWatch) isOver() bool { return !w.onRoll || w.ended.Load() }

// callRolls makes up for steps that it is late for, so that a busy machine's period is no longer.
func (s *Server) callRolls() {
	for step, at := 0, time.Now(); s.alive.Err() == nil; step = (step + 1) % rollSteps {
		if at = at.Add(function.RollPeriod / rollSteps); time.Since(at) > function.RollPeriod {
			at = time.Now()
		}
		time.Sleep(time.Until(at))
		taken, more := s.takeRolls(step)
		for group, players := range taken.present {
			s.post(func(n service.Node) {
				if time.Since(s.started)-taken.now < function.RollPeriod { // or the process has been paused since
					n.Attend(group, players)
				}
			})
		}
		if len(taken.present) > 0 {
			s.cfg.Host.Wake()
		}
		for _, k := range taken.quiet {
			k.writeControl(frame.Control(frame.Ping, nil))
		}
		if !more {
			return
		}
	}
}

// A rollCall is what one step has found.
type rollCall struct {
	now     time.Duration // since the server started
	present map[call.Group][]string
	quiet   []*socket // to be pinged
}

func (s *Server) takeRolls(step int) (_ rollCall, more bool) {
	r := &s.rolls
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := rollCall{now: time.Since(s.started), present: r.arrivals}
	r.steps[step] = slices.DeleteFunc(r.steps[step], func(group call.Group) bool {
		players := r.byGroup[group]
		for player, watches := range players {
			if s.count(&taken, watches) {
				taken.present[group] = append(taken.present[group], player)
			}
			if players[player] = slices.DeleteFunc(watches, attendingWatch.isOver); len(players[player]) == 0 {
				delete(players, player)
			}
		}
		if len(players) == 0 {
			delete(r.byGroup, group)
		}
		return len(players) == 0
	})
	if r.arrivals = map[call.Group][]string{}; len(r.byGroup) == 0 {
		r.byGroup = nil
	}
	return taken, r.byGroup != nil
}

// count reports whether a player is present by any of her watches.
func (s *Server) count(taken *rollCall, watches []attendingWatch) (present bool) {
	for i := range watches {
		w, k := &watches[i], watches[i].socket
		w.onRoll = s.isAttendance(&w.Request)
		silence := taken.now - time.Duration(k.heardAt.Load())
		present = present || silence < awayAfter && (!w.isOver() || !w.counted)
		if w.counted = true; min(silence, taken.now-k.pingedAt) > pingAfter {
			k.pingedAt, taken.quiet = taken.now, append(taken.quiet, k)
		}
	}
	return present
}
