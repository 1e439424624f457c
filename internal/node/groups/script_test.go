package groups

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/index"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A system group's function needs no sandbox.
const scripted state.Group = "$count/g"

type nowhere struct{ route.Places }

func (nowhere) FirstEntry(state.Group) (*directory.Entry, int64, *call.Error) { return nil, 0, nil }

func (nowhere) FirstVoters(state.Group) []state.VoterID { return nil }
func (nowhere) Guess(state.Group) []member.ID           { return nil }
func (nowhere) MetroRegionals() []member.ID             { return nil }
func (nowhere) Seen(state.Group) member.ID              { return 0 }

// count answers with one more byte each time.
func count(inv *function.Invocation) function.Outcome {
	before, _ := inv.State.Get("n")
	after := append([]byte{'i'}, before...)
	return function.Outcome{Result: after, Effects: []function.Effect{{Op: function.Put, Key: "n", Value: after}}}
}

// serving has "a" hold a voter of a new group, whose first node leads it.
func serving(t *testing.T, nodes ...string) *lanetest.Node {
	n := lanetest.New(t)
	known, err := catalog.Open(n.Mesh, nil, member.Profile{Name: "a"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	known.Found()
	table, router := core.NewTable(n.View, 1<<20), route.New(n.View, 16)
	invoker := &invoke.Invoker{
		View: n.View, Catalog: known.NewView(n.View.Agenda), Indexes: index.New(table.Store, index.UsualLeastKeys, 0),
		Natives: map[string]invoke.Native{"$count": count},
	}
	New(table, router, invoker, n.Planner, locate.New(n.Mesh, n.Planner, 1<<10).NewView(n.View.Agenda), nil, 1<<20)
	n.Flush, router.Places = table.Flush, nowhere{}
	first := state.Header{Level: call.Strict, Config: state.Config{Number: 1}}
	for _, name := range nodes {
		first.Config.Voters = append(first.Config.Voters, lanetest.Voter(name))
	}
	table.Birth(scripted, first)
	return n
}

func writeFromB(id string) *route.Call {
	return &route.Call{Group: scripted, Method: "add", ID: state.ParseRequestID(id), MayWrite: true, Envelope: route.Envelope{Entry: member.IDOf("b"), Timeout: time.Second}}
}

func TestAWriteIsAnsweredOnceStoredAndRunsOnce(t *testing.T) {
	n := serving(t, "a")
	for _, step := range []struct {
		id     string
		stored bool
		want   string
	}{{"one", true, "i"}, {"two", true, "ii"}, {"one", false, "i"}} {
		if n.Deliver("b", writeFromB(step.id)); step.stored {
			n.ExpectNo("b", wire.Answer)
			n.EndSync()
		}
		if a := lanetest.Expect[route.Answer](n, "b"); a.Err != nil || string(a.Result) != step.want {
			t.Fatalf("%q is answered with %q, %v", step.id, a.Result, a.Err)
		}
	}
}

func TestAVoterPassesACallToTheOwner(t *testing.T) {
	n, c := serving(t, "c", "a", "b"), writeFromB("one")
	c.Ballot = state.Ballot{Round: 1, Run: 1, Owner: member.IDOf("c")}
	n.Deliver("b", c)
	if passed := lanetest.Expect[route.Call](n, "c"); passed.ID != c.ID || passed.Entry != c.Entry || passed.Hops != 1 {
		t.Errorf("the owner gets %+v", passed)
	}
	n.ExpectNo("b", wire.Answer)
}

func TestACallMissesANodeWithNoVoter(t *testing.T) {
	n := serving(t, "c")
	n.Deliver("b", writeFromB("one"))
	if a := lanetest.Expect[route.Answer](n, "b"); a.Outcome != route.Miss {
		t.Errorf("it answers %+v", a)
	}
}
