package api

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/call"
)

const (
	activityHalfLife = time.Minute
	callWeight       = 4 // so that one call is remembered for two half-lives
	// A node that has stopped reporting is idle, or has another standby.
	activityLasts = 5 * time.Second
)

// activity says how often each player has lately called at one node.
type activity struct {
	weights          [call.PlayerHashes]uint8
	reported, halved time.Time
}

// NoteCallers hears who has called at a node whose standby this is. It is called within a turn.
func (s *Server) NoteCallers(node string, players []call.PlayerHash) {
	a, now := s.activity[node], time.Now()
	if a == nil {
		a = &activity{halved: now}
		s.activity[node] = a
	}
	if halvings := now.Sub(a.halved) / activityHalfLife; halvings > 0 {
		a.halved = now
		for i := range a.weights {
			a.weights[i] >>= halvings
		}
	}
	a.reported = now
	for _, player := range players {
		weight := &a.weights[player%call.PlayerHashes]
		*weight += min(callWeight, math.MaxUint8-*weight)
	}
}

// activityAt gives a copy that may leave the turn, or nil if nothing recent is known.
func (s *Server) activityAt(node string) *activity {
	if a := s.activity[node]; a != nil && time.Since(a.reported) < activityLasts {
		return new(*a)
	}
	return nil
}

// weigh takes a game's server for the busiest of callers.
func (a *activity) weigh(player string) int {
	switch {
	case player == "":
		return math.MaxUint8 + 1
	case a == nil:
		return 0
	}
	return int(a.weights[call.HashPlayer(player)])
}

// audience lists the sockets that news of a node concerns: those that have lately called there, the busiest first, and the others.
func (s *Server) audience(node string, a *activity) (active, idle []*socket) {
	var byWeight [math.MaxUint8 + 2][]*socket
	for _, k := range s.sockets.list() {
		k.mu.Lock()
		if k.who != nil && k.follows(node) {
			weight := a.weigh(k.who.Player())
			byWeight[weight] = append(byWeight[weight], k)
		}
		k.mu.Unlock()
	}
	slices.Reverse(byWeight[1:])
	return slices.Concat(byWeight[1:]...), byWeight[0]
}
