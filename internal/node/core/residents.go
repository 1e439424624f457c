package core

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"tagalong/internal/node/state"
)

// residents is the replicas in memory, by name and in order of use.
//
// With many groups, a call costs what it waits for memory. Go's map and container/list took eight such waits in a row
// to reach an owner's links, and this takes three.
type residents struct {
	places      []place // open addressing, at most half full
	count       int
	first, last *Replica    // least recently used first
	cursors     []**Replica // of walks from the last to the first. Each passes over the replicas that are used meanwhile
	reviewed    *Replica    // the cursor of Table.Review
	reviews     int
	warmed      byte
	voters      [256][]state.VoterID // by hash
}

type place struct {
	hash    uint64
	replica *Replica
}

var nameSeed = maphash.MakeSeed() // nothing depends on the order of places

// find gives a group's place, or the free one that it would take.
func (s *residents) find(group state.Group) (at int, hash uint64) {
	hash = maphash.String(nameSeed, string(group))
	for at = s.wrap(int(hash)); s.places[at].replica != nil; at = s.wrap(at + 1) {
		if p := &s.places[at]; p.hash == hash {
			if s.warmed = p.replica.warm(); p.replica.Group == group {
				break
			}
		}
	}
	return at, hash
}

func (s *residents) wrap(at int) int { return at & (len(s.places) - 1) }

func (s *residents) get(group state.Group) *Replica {
	if s.count == 0 {
		return nil
	}
	at, _ := s.find(group)
	return s.places[at].replica
}

// add takes a replica of a group that has none here.
func (s *residents) add(r *Replica) {
	if s.count++; 2*s.count > len(s.places) {
		s.resize(max(16, 2*len(s.places)))
	}
	at, hash := s.find(r.Group)
	s.places[at] = place{hash, r}
	s.link(r)
	s.shareVoters(&r.Header.Config)
}

// shareVoters lets the many groups that sit on the same nodes keep one list of them.
func (s *residents) shareVoters(config *state.Config) {
	var hash uint32
	for _, voter := range config.Voters {
		hash = (hash + uint32(voter.Node) + voter.Serial) * 0x9e3779b1
	}
	if shared := &s.voters[hash>>24]; slices.Equal(*shared, config.Voters) {
		config.Voters = *shared
	} else {
		*shared = slices.Clip(config.Voters)
	}
}

func (s *residents) remove(r *Replica) {
	free, _ := s.find(r.Group)
	if s.places[free].replica != r {
		return
	}
	// Each later entry of the run moves into the gap, unless that would put it before its first choice.
	for at := s.wrap(free + 1); s.places[at].replica != nil; at = s.wrap(at + 1) {
		if s.wrap(at-int(s.places[at].hash)) >= s.wrap(at-free) {
			s.places[free], free = s.places[at], at
		}
	}
	s.places[free] = place{}
	s.unlink(r)
	if s.count--; len(s.places) > 16*max(s.count, 16) {
		s.resize(len(s.places) / 4)
	}
}

func (s *residents) resize(size int) {
	old := s.places
	s.places = make([]place, size)
	for _, p := range old {
		if p.replica != nil {
			at := s.wrap(int(p.hash))
			for s.places[at].replica != nil {
				at = s.wrap(at + 1)
			}
			s.places[at] = p
		}
	}
}

// touch makes a replica the last in order of use.
func (s *residents) touch(r *Replica) {
	s.unlink(r)
	s.link(r)
}

func (s *residents) link(r *Replica) {
	if r.before = s.last; s.last != nil {
		s.last.after = r
	} else {
		s.first = r
	}
	s.last = r
}

func (s *residents) unlink(r *Replica) {
	if s.reviewed == r {
		s.reviewed = r.before
	}
	for _, cursor := range s.cursors {
		if *cursor == r {
			*cursor = r.before
		}
	}
	if r.before != nil {
		r.before.after = r.after
	} else {
		s.first = r.after
	}
	if r.after != nil {
		r.after.before = r.before
	} else {
		s.last = r.before
	}
	r.before, r.after = nil, nil
}

// warm reads all that a call will, so that the processor waits for those cache lines together and not one after another.
func (r *Replica) warm() byte {
	sum := readLines(r)
	if r.lead != nil {
		sum += readLines(r.lead)
	}
	return sum
}

func readLines[T any](p *T) (sum byte) {
	const lineBytes = 64
	for at := uintptr(0); at < unsafe.Sizeof(*p); at += lineBytes {
		sum += *(*byte)(unsafe.Add(unsafe.Pointer(p), at))
	}
	return sum
}
