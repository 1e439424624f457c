package main

import "slices"

type kind uint8

const (
	put     kind = iota // blind, and with no end
	brief               // a blind put that ends within 15 minutes
	remove              // a blind delete
	reading             // a put that reads first
	turning             // blind before the deploy, and reading after it
	turned              // the other way round
)

const both = keyCount // as a call's key

type call struct {
	client int
	kind   kind
	key    int
}

// faults says how many times each thing may happen.
type faults struct {
	sessions, successors    uint8 // a session ends; a client ends, and another repeats its call
	disks, restarts, delays uint8 // at sites
	lists                   uint8 // a sheet outgrows its list of IDs
	deploys                 uint8 // the new code writes the other key
	ticks, records, counts  uint8 // stamps grow old, so that they may be forgotten; records expire; a sheet's count is forgotten
}

type scene struct {
	name       string
	calls      []call
	left       faults
	players    bool // client n is the player that owns key n, and client 1 lies
	devices    bool // the clients are one player's, so that no write is raised
	ownKeys    bool // each client is a player who writes its own key, under any code that a site can run
	newGroup   bool // a site may hear of the deploy before the owner has written anything
	bareSheets bool // a sheet brings no request records
}

var scenes = []scene{
	{name: "order", calls: []call{{0, put, 0}, {0, put, 1}}},
	{name: "rivals", calls: []call{{0, put, 0}, {1, put, 0}}},
	{name: "cause", calls: []call{{0, put, 0}, {1, put, 1}}, left: faults{disks: 1}},
	{name: "cas", calls: []call{{0, put, 0}, {1, reading, 0}}},
	{name: "own-cas", calls: []call{{0, reading, 0}, {0, put, 1}}, left: faults{sessions: 1}},
	{name: "put-cas", calls: []call{{0, put, 0}, {0, reading, 0}}, left: faults{sessions: 1}},
	{name: "session", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{sessions: 1, disks: 1}},
	{name: "presence", calls: []call{{0, brief, 0}, {0, brief, 0}}, left: faults{sessions: 1, ticks: 1}},
	{name: "lifetimes", calls: []call{{0, brief, 0}, {1, remove, 1}}, left: faults{ticks: 1}},
	{name: "tombstone", calls: []call{{0, put, 0}, {1, remove, 0}}, left: faults{ticks: 1}},
	{name: "floor", calls: []call{{0, put, 0}, {1, remove, 1}}, left: faults{ticks: 1}},
	{name: "restart", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{restarts: 1}},
	{name: "deploy", calls: []call{{0, put, 0}, {0, put, 0}}, left: faults{deploys: 1}},
	{name: "expiry", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{deploys: 1, records: 1}},
	{name: "bare", calls: []call{{0, put, 0}, {0, put, 0}}, left: faults{deploys: 1, records: 1}, bareSheets: true},
	{name: "turning", calls: []call{{0, turning, 0}, {0, put, 0}}, left: faults{deploys: 1, records: 1}},
	{name: "turned", calls: []call{{0, turned, 0}, {0, put, 0}}, left: faults{deploys: 1, records: 1}},
	{name: "deploy-session", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{sessions: 1, deploys: 1}},
	{name: "turning-session", calls: []call{{0, turning, 0}, {0, put, 0}}, left: faults{sessions: 1, deploys: 1}},
	{name: "turned-session", calls: []call{{0, turned, 0}, {0, put, 0}}, left: faults{sessions: 1, deploys: 1}},
	{name: "turning-twice", calls: []call{{0, turning, 0}, {0, put, 0}}, left: faults{sessions: 2, deploys: 1}},
	{name: "long-sheet", calls: []call{{0, put, 0}, {0, put, 0}}, left: faults{deploys: 1, lists: 1}},
	{name: "long-sheets", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{deploys: 1, lists: 2, records: 1}},
	{name: "new-group", calls: []call{{0, put, 0}, {0, put, 0}}, left: faults{deploys: 1, records: 1}, newGroup: true},
	{name: "new-long-sheet", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{deploys: 1, lists: 1}, newGroup: true},
	{name: "own-keys", calls: []call{{0, brief, 0}, {0, brief, 0}}, left: faults{deploys: 1, records: 1, lists: 1}, ownKeys: true},
	{name: "own-rivals", calls: []call{{0, brief, 0}, {1, brief, 1}}, left: faults{deploys: 1, records: 1, lists: 1}, ownKeys: true},
	{name: "own-then-other", calls: []call{{0, put, 0}, {0, reading, 1}}, left: faults{deploys: 1, records: 1}, ownKeys: true},
	{name: "own-turning", calls: []call{{0, turning, 0}, {0, put, 0}}, left: faults{deploys: 1, records: 1, lists: 1}, ownKeys: true},
	{name: "own-turned", calls: []call{{0, turned, 0}, {0, put, 0}}, left: faults{deploys: 1, records: 1}, ownKeys: true, newGroup: true},
	{name: "heir", calls: []call{{0, put, 0}, {0, put, 1}}, left: faults{successors: 1, deploys: 1}},
	{name: "counts", calls: []call{{0, put, 0}, {0, remove, 0}}, left: faults{counts: 1, delays: 1, ticks: 1}},
	{name: "forgery", calls: []call{{0, brief, 0}, {1, brief, 1}}, players: true},
	{name: "trespass", calls: []call{{0, brief, 0}, {1, brief, 0}}, players: true},
	{name: "raised", calls: []call{{0, reading, 0}, {0, put, 0}, {1, put, 0}}},
	{name: "unraised", calls: []call{{0, reading, 0}, {0, put, 0}, {1, put, 0}}, devices: true},
	{name: "several", calls: []call{{0, put, both}, {0, put, 1}, {1, put, 1}}},
	{name: "stale", calls: []call{{0, put, 0}, {0, put, 1}, {1, put, 0}}},
	{name: "successor", calls: []call{{0, put, 0}, {0, put, 1}, {1, put, 0}}, left: faults{successors: 1}},
	{name: "stale-deploy", calls: []call{{0, put, 0}, {0, reading, 0}, {1, put, 0}}, left: faults{deploys: 1}},
	{name: "lost-cause", calls: []call{{0, put, 0}, {0, put, 1}, {0, put, 1}}, left: faults{sessions: 1, disks: 1}},
	{name: "old-folder", calls: []call{{0, put, 0}, {0, put, 1}, {1, put, 0}}, left: faults{restarts: 1}},
	{name: "restart-rivals", calls: []call{{0, put, 0}, {1, put, 1}}, left: faults{restarts: 1}},
	{name: "forgetting", calls: []call{{0, put, 0}, {1, remove, 0}}, left: faults{ticks: 1, records: 1, counts: 1}},
	{name: "everything", calls: []call{{0, brief, 0}, {0, put, 1}}, left: faults{sessions: 1, disks: 1, deploys: 1, ticks: 1, records: 1}},
}

func (s *scene) clientCount() int {
	return slices.MaxFunc(s.calls, func(a, b call) int { return a.client - b.client }).client + 1
}

func (s *scene) lies(client int) bool { return s.players && client == 1 }
func (s *scene) foreign(c call) bool  { return s.players && c.key != c.client }

// raises reports whether a write that only the owner runs may be stamped above its ID. A server's must say so, and is then never portable.
func (m *model) raises(c call) bool {
	return !m.devices && !m.ownKeys && (!m.players || m.foreign(c)) && (c.kind != turning && c.kind != turned || m.flaw == turningWriteIsRaised)
}

func (s *scene) reads(c call, era uint8) bool {
	return c.kind == reading || c.kind == turning && era > 0 || c.kind == turned && era == 0
}

var keyLists = [][]int{{0}, {1}, both: {0, 1}}

func (s *scene) keys(c call, era uint8) []int {
	if c.key == both {
		return keyLists[both]
	}
	if s.ownKeys && s.reads(c, era) && c.kind != reading {
		return keyLists[c.key^1]
	}
	if s.ownKeys {
		return keyLists[c.key]
	}
	return keyLists[c.key^int(era)]
}

func (s *scene) hasLastingPut() bool {
	return slices.ContainsFunc(s.calls, func(c call) bool { return c.kind != brief && c.kind != remove })
}
