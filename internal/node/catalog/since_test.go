package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidwall/btree"

	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// rootKeys counts the keys that are read.
type rootKeys struct {
	function.State
	values btree.Map[string, []byte]
	reads  int
}

func (r *rootKeys) Get(key string) ([]byte, bool) {
	r.reads++
	return r.values.Get(key)
}

func (r *rootKeys) Scan(prefix, _ string, visit func(key, value []byte) bool) {
	r.values.Ascend(prefix, func(key string, value []byte) bool {
		r.reads++
		return strings.HasPrefix(key, prefix) && visit([]byte(key), value)
	})
}

func (r *rootKeys) run(at voter, method string, argument any) function.Outcome {
	return at.runs(&function.Invocation{Method: method, Argument: toJSON(argument), State: r})
}

func (r *rootKeys) commit(o function.Outcome) {
	for _, put := range o.Effects {
		r.values.Set(put.Key, put.Value)
	}
}

func (r *rootKeys) refresh(k voter) {
	var page changes
	var news []entry
	for version := k.Links.CatalogVersion; ; version = news[len(news)-1].Version {
		if wire.MustDecode(r.run(k, sinceMethod, version).Result, &page); len(page.Entries) == 0 {
			break
		}
		news, page = append(news, page.Entries...), changes{}
	}
	for i := range news {
		news[i].summarize()
	}
	k.add(news)
}

type plainSeals struct{ env.Authority }

func (plainSeals) Sign(digest []byte) []byte { return digest }

type voter struct {
	*Catalog
	runs func(*function.Invocation) function.Outcome
}

func emptyCopy() voter {
	k := &Catalog{Turns: &turn.Turns{Agenda: turn.Agenda{Env: new(env.Env)}}, Links: new(frames.Links), versions: map[string]uint64{}, settings: map[string][]byte{}}
	k.Authority = plainSeals{}
	return voter{k, k.NewView(&k.Agenda).RootFunction(nil)}
}

func TestTheRootsNewsIsTheSameWhateverItsOwnerRemembers(t *testing.T) {
	random, root := rand.New(rand.NewPCG(1, 1)), new(rootKeys)
	voters := []voter{emptyCopy(), emptyCopy()}
	owner := voters[0]
	for step := range 5000 {
		switch set := (settingRequest{fmt.Sprint(random.IntN(30)), fmt.Append(nil, step)}); random.IntN(10) {
		case 0:
			owner = voters[random.IntN(len(voters))]
		case 1:
			root.run(owner, settingMethod, set) // and it never commits
		case 2, 3:
			root.refresh(owner)
		default:
			root.commit(root.run(owner, settingMethod, set))
		}
		since := uint64(max(int(owner.Links.CatalogVersion)+5-random.IntN(50), 0))
		if got, want := root.run(owner, sinceMethod, since), root.run(emptyCopy(), sinceMethod, since); !bytes.Equal(got.Result, want.Result) {
			t.Fatalf("step %d: the news since %d is %q, not %q", step, since, got.Result, want.Result)
		}
	}
}

// restarts gives a root with two entries for each node, and a function that changes one and has the owner's copy follow.
func restarts(nodes int) (*rootKeys, func()) {
	root, owner, n := new(rootKeys), emptyCopy(), 0
	change := func() {
		n++
		root.commit(root.run(owner, settingMethod, settingRequest{fmt.Sprint(n % (2 * nodes)), make([]byte, 150)}))
	}
	for range 2 * nodes {
		change()
	}
	root.refresh(owner)
	root.reads = 0
	return root, func() {
		change()
		root.refresh(owner)
	}
}

func TestAChangeHasTheRootReadFewKeys(t *testing.T) {
	root, restart := restarts(1240)
	if restart(); root.reads > 20 {
		t.Errorf("it read %d", root.reads)
	}
}

func BenchmarkChangeOfTheRoot(b *testing.B) {
	for _, nodes := range []int{1240, 12400} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			b.ReportAllocs()
			for _, restart := restarts(nodes); b.Loop(); {
				restart()
			}
		})
	}
}
