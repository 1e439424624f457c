package api

import (
	"hash/maphash"
	"sync"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const (
	// Reminders are merged for one to two generations. With a minute between a client's, a group hears one before its last runs out.
	approachGeneration = service.ApproachLasts / 6
	maxRecentGroups    = 1 << 16
)

// approach gives the work that passes a hint to the node, or nil if the hint is dropped. Hints are the first thing to go under load.
func (s *Server) approach(who *identity, req *call.Request, arriving bool) func(service.Node) {
	if req.Group.Function == "" {
		return s.summon(who, req.Group.Name)
	}
	if checkGroup(req.Group) != nil || len(req.Session) > schema.MaxSessionBytes || s.cfg.Host.Backlog() > maxBacklog/4 {
		return nil
	}
	if who.Kind == call.Player && (!s.mayHint(who) || !s.known.Load().manifests[req.Group.Function].Opens(who.Caller, req.Group.Name)) {
		return nil
	}
	return s.newHint(hint{group: req.Group, session: req.Session, caller: who.Caller, arriving: arriving})
}

// summon is approach for all the groups that are named for a player.
func (s *Server) summon(who *identity, player string) func(service.Node) {
	if len(player) > call.MaxNameBytes || s.cfg.Host.Backlog() > maxBacklog/4 || who.Kind == call.Player && !s.mayHint(who) {
		return nil
	}
	return s.newHint(hint{group: call.Group{Name: player}, caller: who.Caller, arriving: true})
}

// mayHint charges a player for a hint, as for a call.
func (s *Server) mayHint(who *identity) bool {
	return who.player.Spend(time.Now()) == nil && s.lockout(who.Caller) == nil
}

// A hint is an approach that waits for its turn. It is used again, with its bound method.
type hint struct {
	group    call.Group
	session  string
	caller   call.Caller
	arriving bool

	recent *recentGroups
	work   func(service.Node)
}

var hints sync.Pool

func (s *Server) newHint(content hint) func(service.Node) {
	h, _ := hints.Get().(*hint)
	if h == nil {
		h = new(hint)
		h.work = h.pass
	}
	content.recent, content.work = &s.approaches, h.work
	*h = content
	return h.work
}

func (h *hint) pass(n service.Node) {
	// A hundred players remind this entry of one neighbourhood. Only one who has just arrived may bring news.
	if fresh := h.recent.add(h.group, time.Now()); fresh || h.arriving {
		n.Approach(h.group, h.session, h.caller)
	}
	*h = hint{work: h.work}
	hints.Put(h)
}

// recentGroups remembers the groups that were added lately, by hash. Two that fall in one slot only have a reminder more passed on.
// It is used only within turns.
type recentGroups struct {
	slots []recentGroup
	began time.Time
}

type recentGroup struct {
	hash  uint32
	until uint32 // a generation
}

var groupSeed = maphash.MakeSeed()

// add reports whether the group is new to the set.
func (r *recentGroups) add(group call.Group, now time.Time) bool {
	if r.slots == nil {
		r.slots, r.began = make([]recentGroup, maxRecentGroups), now
	}
	hash, generation := maphash.Comparable(groupSeed, group), uint32(now.Sub(r.began)/approachGeneration)
	slot := &r.slots[hash>>32%maxRecentGroups]
	if slot.hash == uint32(hash) && generation < slot.until {
		return false
	}
	*slot = recentGroup{uint32(hash), generation + 2}
	return true
}
