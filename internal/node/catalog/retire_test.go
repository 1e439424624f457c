package catalog

import (
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/version"
)

func TestTheRootRetiresADiskOnlyOnAJudgementThatStands(t *testing.T) {
	root, owner := new(rootKeys), emptyCopy()
	join := func(name string, disk uint64, replaces uint32) Join {
		return Join{member.Profile{Name: name, Kind: member.Edge, Versions: version.Supported()}, disk, replaces}
	}
	want := func(taken bool, method string, argument any) {
		t.Helper()
		outcome := root.run(owner, method, argument)
		if root.commit(outcome); len(outcome.Effects) > 0 != taken {
			t.Fatalf("%s of %+v gives %v, and %d effects", method, argument, outcome.Err, len(outcome.Effects))
		}
	}
	regional := join("r1", 1, 0)
	regional.Profile.Kind = member.Regional
	want(true, joinMethod, regional)
	want(true, joinMethod, join("e1", 1, 0))
	want(true, joinMethod, join("e2", 1, 0))
	want(true, raiseVersionMethod, raiseRequest{To: version.Fourth})

	want(false, joinMethod, join("e1", 2, 1))
	want(false, standingMethod, standingRequest{Node: "e1", Standing: member.Removed, Incarnation: 1})

	judged := judgement{Judged: 4, Disks: 1}
	if EdgeMayAsk(member.IDOf("e1"), joinMethod, toJSON(joinRequest{join("e1", 2, 1), judged})) {
		t.Error("an edge may judge its own disk")
	}
	want(true, joinMethod, join("e3", 1, 0)) // which retires nothing
	want(true, joinMethod, joinRequest{join("e1", 2, 1), judged})
	want(false, standingMethod, standingRequest{"e2", member.Removed, 1, 0, judged})
	want(true, standingMethod, standingRequest{"e2", member.Removed, 1, 0, judgement{Judged: 6, Disks: 2}})
}
