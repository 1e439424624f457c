package minted

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

func TestAJoinedHorizonCoversAllThatEitherDidAndPassesNoCommonLag(t *testing.T) {
	const nodes, versions = 6, 8
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() Horizon {
		h, lags := Horizon{Time: 10, Catalog: random.Uint64N(versions)}, map[member.ID]uint64{}
		for range random.IntN(3) {
			lags[member.ID(1+random.IntN(nodes))] = random.Uint64N(versions)
		}
		h.Lags = LagsOf(lags, h.Catalog)
		return h
	}
	for range 2000 {
		a, b := draw(), draw()
		birth := Birth{Level: call.Strict, Catalog: random.Uint64N(versions), At: 1, Ends: 5}
		bothLag := false
		for _, i := range random.Perm(nodes)[:3] {
			node := member.ID(1 + i)
			birth.Voters = append(birth.Voters, state.VoterID{Node: node, Incarnation: 1, Serial: state.BirthSerial})
			bothLag = bothLag || a.at(node) <= birth.Catalog && b.at(node) <= birth.Catalog
		}
		var joined Horizon
		text, _ := json.Marshal(a.Join(b))
		if err := json.Unmarshal(text, &joined); err != nil || joined != b.Join(a) {
			t.Fatalf("%s is read as %+v, %v", text, joined, err)
		}
		name := birth.Name([]byte("key"), "f", "")
		if covered := joined.Covers(name); covered == bothLag || !covered && (a.Covers(name) || b.Covers(name)) {
			t.Fatalf("%+v joined with %+v covers %+v: %v", a, b, birth, covered)
		}
	}
}
