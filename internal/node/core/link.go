package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
)

// link is the owner's line to another voter, a learner, a backstop or a copy.
type link struct {
	voter      state.VoterID
	valuesOnly bool   // a bounded copy
	itsTurn    bool   // it was skipped, and is now to be caught up
	debtRank   uint8  // of the stored debt to it, or zero
	run        uint64 // of its node, as of its last answer

	base     state.Position // of the last update sent
	sentSeq  uint64
	heldBase state.Position // as last reported
	paxos.Progress

	asked, rewound uint64
	askedAt        time.Duration // of the oldest update that is unanswered
	resends        uint8
	lazy           bool // its last update
	provisional    bool // it was sent a bid that no voter is yet known to hold
	diffed         bool
	excusing, wary bool // as of its last answer
	gone, skipped  bool // for good; while its node was down or swamped

	transfer *transfer
	until    time.Duration // the end of a copy's lease
	updateAt time.Duration // of a copy or a backstop that is behind
}

var noLink = &link{}

func (l *leadership) link(voter state.VoterID) *link {
	for _, k := range l.links {
		if k.voter == voter {
			return k
		}
	}
	return noLink
}

func (k *link) isCopy() bool { return k.voter.Serial == copySerial }

// below bounds the keys that the link is sent.
func (k *link) below() string {
	if k.valuesOnly {
		return state.EndOfValues
	}
	return state.EndOfKeys
}

func (r *Replica) addLink(voter state.VoterID, base state.Position) *link {
	l := r.lead
	var k *link
	if int(l.nearUsed) < len(l.near.links) {
		k = &l.near.links[l.nearUsed]
		l.nearUsed++
	} else {
		k = new(link)
	}
	if l.links == nil {
		l.links = l.near.list[:0]
	}
	*k = link{voter: voter, base: base, heldBase: base}
	l.links = append(l.links, k)
	return k
}

// relink matches the links to the config and the change under way, nearest voter first.
func (r *Replica) relink() {
	t, l, config := r.table, r.lead, &r.Header.Config
	l.links = slices.DeleteFunc(l.links, func(k *link) bool {
		return !k.isCopy() && !config.Keeps(k.voter) && (l.change == nil || !slices.Contains(l.change.voters, k.voter))
	})
	for _, voter := range config.Replicas() {
		if voter != r.ID && l.link(voter) == noLink {
			r.addLink(voter, r.Header.Base)
		}
	}
	// The successor is sent each write at once in any case, so it wins a near tie.
	successor := t.Successor(config, t.Self)
	distance := func(k *link) time.Duration {
		if k.voter.Node == successor {
			return t.Health.RoundTrip(successor) - time.Millisecond/2
		}
		return t.Health.RoundTrip(k.voter.Node)
	}
	slices.SortStableFunc(l.links, func(a, b *link) int { return cmp.Compare(distance(a), distance(b)) })
}

func (l *leadership) heldEverywhere(now time.Duration) uint64 {
	seq := uint64(math.MaxUint64)
	for _, k := range l.links {
		if k.isCopy() && k.until > now {
			if seq = min(seq, k.sentSeq); !k.valuesOnly && k.owes() { // an answer may have to bring those steps again
				seq = min(seq, k.heldBase.Seq)
			}
		} else if !k.isCopy() && !k.gone {
			seq = min(seq, k.Match)
		}
	}
	return seq
}

// rewind has the next update start from what the replica holds. Those in flight will fail as the last did, and are ignored.
func (k *link) rewind(base state.Position) { k.base, k.sentSeq, k.rewound = base, 0, k.asked }
