package main

// A mark is a lane's own number for some writes, or the node's count of syncs.
type mark int8

const (
	leeway    mark = 2
	mostSyncs mark = 4
	mostLanes      = 2
	bidCount  mark = 3 // from which a bid has said that the disk will hold its write
)

// A job is what a lane does, once.
type job uint8

const (
	idle    job = iota
	own         // writes as an owner, and commits on the peer's ack, with its own write listed
	resend      // writes as an owner, and sends the update in any later turn
	follow      // stores the peer's write, with an unconfirmed write on the peer, and acks
	promise     // tells of a promise before its sync
	count       // commits on the peer's vote, once the peer's count is stored
	bid         // wins a bid, which named a count in advance
)

// set has a bit for each lane.
type set uint8

func (s set) has(lane int) bool { return s>>lane&1 != 0 }
func (s *set) add(lane int)     { *s |= 1 << lane }

// disk is all that a record and those before it hold.
type disk struct {
	writes, unconfirmed, listed set
	stored                      mark // the peer's count
}

type progress struct{ synced, issued, next mark }

// guard is the hub's, or a lane's mirror of it.
type guard struct {
	stored, witnessed mark
	vouched           bool // for the peer's next run, so the last run's votes are refused
}

// output waits for the lane's return.
type output struct {
	wrote, unconfirmed, promised bool
	witness                      mark
	names                        mark // an update's Durable, plus one
	acked, answered              bool
}

type lane struct {
	job       job
	detached  bool
	turnsLeft int8
	progress
	counts, cover progress
	mirror        guard
	output

	written, awaited    mark
	vote                mark // the count in the peer's frame, once it has been admitted
	listed, noted, done bool
}

// told is what has left the node.
type told struct {
	named, count   mark // the update's Durable, plus one; the frame's
	promised, sure bool
	answered       bool
}

type page struct {
	count    mark
	promises set
}

type state struct {
	lanes [mostLanes]lane
	told  [mostLanes]told

	counts                    progress
	guard                     guard
	testified                 mark // the count that the vouch has shown
	layer                     set  // the writes in memory
	logged, inFlight, durable disk
	torn                      set             // the writes that Pebble has without the rest of their turns
	heldFrom                  [mostLanes]mark // the first sync that has each write
	late                      [mostLanes]output
	pages                     [2]page
}

// turns are how many each lane may take detached, by the number of lanes.
var turns = [][]int8{1: {4}, 2: {2, 1}}

func start(jobs []job) (s state) {
	s.counts = progress{next: 1}
	for i, job := range jobs {
		s.lanes[i] = lane{job: job, turnsLeft: turns[len(jobs)][i], progress: s.counts, counts: s.counts, cover: s.counts}
		if job == bid {
			s.told[i].named = bidCount + 1
		}
	}
	return s
}
