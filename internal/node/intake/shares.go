package intake

import (
	"hash/fnv"
	"time"
)

// A job's rank is the sum of these. Lower ranks go first, and as their use grows they rank lower in turn, so none starves.
const (
	follower       = 1 // on a strained node, its player has an earlier call to its group waiting, which a write could not pass
	greedyFunction = 2 // its function has had more time than the mean of those in use, or all of it
	greedyCaller   = 4 // its group or its player has had more than callerShare
	ranks          = 8
)

const (
	callerShare = 16 // one part in this many
	// leastGreed keeps a few calls from looking greedy beside none.
	leastGreed = 3 * dearCall
	buckets    = 1024
)

// accounts are the buckets of a job's function, group and player. Those that share one share a rank, which is rare and costs only time.
type accounts struct {
	function, group, player uint16
	caller                  uint32 // the last two together, which are too many for buckets
}

const nobody = buckets

func accountsOf(j *Job) accounts {
	return accounts{bucket(j.Group.Function, ""), bucket(j.Group.Function, j.Group.Name), playerBucket(j.Player), hash(j.Group.Function, j.Group.Name, j.Player)}
}

func playerBucket(player string) uint16 {
	if player == "" {
		return nobody
	}
	return bucket("", player)
}

func bucket(kind, name string) uint16 { return uint16(hash(kind, name) % buckets) }

// hash is the same in every run, which a simulation needs.
func hash(names ...string) uint32 {
	h := fnv.New32a()
	for _, name := range names {
		_, _ = h.Write([]byte(name))
	}
	return h.Sum32()
}

// shares is who has lately had the node's time while others waited. It halves every interval.
type shares struct {
	functions, groups, players [buckets]time.Duration
	total                      time.Duration
	inUse                      int // functions
	halvedAt                   time.Duration
}

func (s *shares) charge(a accounts, cost time.Duration) {
	cost = min(cost, slice) // any more was a stall, and not the job's doing
	if s.functions[a.function] == 0 && cost > 0 {
		s.inUse++
	}
	s.total += cost
	s.functions[a.function] += cost
	s.groups[a.group] += cost
	if a.player != nobody {
		s.players[a.player] += cost
	}
}

func (s *shares) rank(a accounts, now time.Duration) (rank int) {
	s.decay(now)
	if used := s.functions[a.function]; used > leastGreed && used*time.Duration(max(s.inUse, 2)) > s.total {
		rank += greedyFunction
	}
	if most := max(s.total/callerShare, leastGreed); s.groups[a.group] > most || a.player != nobody && s.players[a.player] > most {
		rank += greedyCaller
	}
	return rank
}

func (s *shares) decay(now time.Duration) {
	halvings := min((now-s.halvedAt)/interval, 62)
	if halvings == 0 {
		return
	}
	s.halvedAt, s.total, s.inUse = now, 0, 0
	for i := range buckets {
		s.functions[i] >>= halvings
		s.groups[i] >>= halvings
		s.players[i] >>= halvings
		if s.total += s.functions[i]; s.functions[i] > 0 {
			s.inUse++
		}
	}
}
