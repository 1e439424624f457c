package outage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
)

func nodesOf(t *testing.T, name string) []member.Profile {
	t.Helper()
	c, err := city.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return c.Nodes
}

func TestFlakyKeepsItsShareOut(t *testing.T) {
	for name, want := range map[string]int{"far-demo": 1, "far-town": 2, "far-lanternfield": 24} {
		nodes := nodesOf(t, name)
		index := Flaky(rand.New(rand.NewPCG(1, 2)), nodes, 0.02, time.Second, 30*time.Second, 5*time.Minute).Index()
		for at := time.Duration(0); at < 5*time.Minute; at += 777 * time.Millisecond {
			out := names(nodes, func(n member.Profile) bool { _, out := index.During(n.Name, at, at); return out })
			if len(out) != want {
				t.Fatalf("%s at %v: %v are out, want %d edges", name, at, out, want)
			}
		}
	}
}

func TestChaosHasEveryKindAndSpacesItsWipes(t *testing.T) {
	nodes := nodesOf(t, "far-demo")
	stops := func(o Outage) bool { return o.Kind != Partition && o.Kind != OneWay }
	for seed := range uint64(200) {
		plan := Chaos(rand.New(rand.NewPCG(seed, 0)), nodes, 5*time.Minute)
		kinds, lastWipe := map[Kind]bool{}, -time.Hour
		for i, o := range plan {
			kinds[o.Kind] = kinds[o.Kind] || o.From < 30*time.Second
			if o.Kind == Wipe {
				if o.From-lastWipe < 45*time.Second {
					t.Fatalf("seed %d: wipes at %v and %v", seed, lastWipe, o.From)
				}
				lastWipe = o.From
			}
			for _, earlier := range plan[:i] {
				if stops(o) && stops(earlier) && earlier.Until > o.From && slices.Contains(earlier.Victims(), o.Nodes[0]) {
					t.Fatalf("seed %d: %+v overlaps %+v", seed, o, earlier)
				}
			}
		}
		for _, kind := range []Kind{Kill, Pause, Wipe, Partition, OneWay} {
			if !kinds[kind] {
				t.Errorf("seed %d: no %s in the first 30 s", seed, kind)
			}
		}
	}
}

// diary is a Cluster that notes what is done to it.
type diary struct {
	entries []string
	after   func(entry string)
}

func (d *diary) note(verb string, operands any) error {
	d.entries = append(d.entries, fmt.Sprint(verb, operands))
	d.after(d.entries[len(d.entries)-1])
	return nil
}

func (d *diary) Kill(_ context.Context, nodes ...string) error      { return d.note("kill", nodes) }
func (d *diary) Start(_ context.Context, nodes ...string) error     { return d.note("start", nodes) }
func (d *diary) Pause(_ context.Context, nodes ...string) error     { return d.note("pause", nodes) }
func (d *diary) Resume(_ context.Context, nodes ...string) error    { return d.note("resume", nodes) }
func (d *diary) Wipe(_ context.Context, nodes ...string) error      { return d.note("wipe", nodes) }
func (d *diary) SetCuts(_ context.Context, cuts ...local.Cut) error { return d.note("cuts", len(cuts)) }

func TestInjectorSparesASecondDiskAndUndoesAllWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster := &diary{after: func(entry string) {
		if entry == "pause[d]" {
			cancel()
		}
	}}
	injector := Injector{Cluster: cluster, Repaired: func(context.Context) bool { return false }}
	happened, err := injector.Run(ctx, Plan{
		{Kind: Wipe, Nodes: []string{"a"}, From: 1, Until: 2},
		{Kind: Wipe, Nodes: []string{"b"}, From: 3, Until: time.Hour},
		{Kind: OneWay, Nodes: []string{"c"}, From: 4, Until: time.Hour},
		{Kind: Pause, Nodes: []string{"d"}, From: 5, Until: time.Hour},
	}, time.Now())
	want := []string{"kill[a]", "wipe[a]", "start[a]", "kill[b]", "cuts1", "pause[d]", "start[b]", "cuts0", "resume[d]"}
	if !errors.Is(err, context.Canceled) || !slices.Equal(cluster.entries, want) {
		t.Errorf("did %v and gave %v, want %v", cluster.entries, err, want)
	}
	if len(happened) != 4 || happened[1].Kind != Kill {
		t.Errorf("reported %+v", happened)
	}
}
