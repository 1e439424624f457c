package core

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const scripted state.Group = "f/g"

type deaf struct{ Listener }

func (deaf) RoleChanged(*Replica)                 {}
func (deaf) Reconfigured(*Replica)                {}
func (deaf) Stored(*Replica)                      {}
func (deaf) MayBearUnlisted(state.Group) bool     { return true }
func (deaf) MustList(state.Group) bool            { return false }
func (deaf) MintedBeforeThisRun(state.Group) bool { return false }

// voting gives the voter at "a" of a new group, whose first node leads it.
func voting(t *testing.T, nodes ...string) (*lanetest.Node, *Replica) {
	n := lanetest.New(t)
	table := NewTable(n.View, 1<<20)
	table.Listener, n.Flush, n.Mesh.BeforeSync = deaf{}, table.Flush, append(n.Mesh.BeforeSync, func() { table.StoreOwnWrites(n.Mesh.Disk) })
	first := state.Header{Level: call.Strict, Config: state.Config{Number: 1}}
	for _, name := range nodes {
		first.Config.Voters = append(first.Config.Voters, lanetest.Voter(name))
	}
	return n, table.Birth(scripted, first)
}

func under(round uint64, owner string) address {
	return address{scripted, lanetest.Voter("a"), state.Ballot{Round: round, Run: 1, Owner: lanetest.Voter(owner).Node}}
}

// opening is the first write under a ballot.
func opening(r *Replica, to address) *update {
	u := &update{address: to, Header: r.Header}
	u.Header.Position = state.Position{Ballot: to.Ballot, Seq: 1}
	return u
}

func TestAVoterAnswersAnUpdateOnceItsDiskHoldsIt(t *testing.T) {
	n, r := voting(t, "b", "a", "c")
	u := opening(r, under(1, "b"))
	n.Deliver("b", u)
	n.ExpectNo("b", wire.Ack)
	n.EndSync()
	if a := lanetest.Expect[ack](n, "b"); a.Verdict != holds || a.Position != u.Header.Position {
		t.Errorf("it answers %+v", a)
	}
}

func TestAPromiseShutsOutTheOldOwner(t *testing.T) {
	n, r := voting(t, "b", "a", "c")
	candidate := under(2, "c")
	n.Deliver("c", &prepare{address: candidate, Config: r.Header.Config})
	n.ExpectNo("c", wire.Promise)
	n.EndSync()
	if p := lanetest.Expect[promise](n, "c"); p.Verdict != holds {
		t.Fatalf("it answers the candidate %+v", p)
	}
	n.Deliver("b", opening(r, under(1, "b")))
	if a := lanetest.Expect[ack](n, "b"); a.Verdict != outranked || a.Promised != candidate.Ballot {
		t.Errorf("it answers the old owner %+v", a)
	}
}

func TestACandidateThatIsBehindGetsNoVote(t *testing.T) {
	n, r := voting(t, "b", "a", "c")
	u := opening(r, under(1, "b"))
	n.Receive("b", 1, u)
	n.Deliver("c", &prepare{address: under(2, "c"), Config: r.Header.Config})
	n.EndSync()
	if p := lanetest.Expect[promise](n, "c"); p.Verdict != mismatch || p.Position != u.Header.Position {
		t.Errorf("it answers %+v", p)
	}
}

func TestAVoterOfAnotherDiskIsUnknown(t *testing.T) {
	n, r := voting(t, "b", "a", "c")
	to := under(1, "b")
	to.Voter.Incarnation++
	n.Deliver("b", opening(r, to))
	if a := lanetest.Expect[ack](n, "b"); a.Verdict != unknown || r.Header.Position.Seq != 0 {
		t.Errorf("it answers %+v, and holds %v", a, r.Header.Position)
	}
}
