package node

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
)

const reliancesKept = 64

// relianceQuestion is repeated until its answer is Done, since the count may outlast a query.
type relianceQuestion struct {
	Number  uint64
	Node    member.ID
	Catalog uint64 // the version whose retired disks the count must allow for
}

// reliance is what one node would lose with another's disk.
type reliance struct {
	question relianceQuestion

	Done, Hears bool
	Stranded    int // groups that could never have a quorum again
	Some        []state.Group
}

func (n *Node) answerReliance(from member.ID, q relianceQuestion) reliance {
	kept := &n.queries.reliances
	if i := slices.IndexFunc(*kept, func(r *reliance) bool { return r.question == q }); i >= 0 {
		return *(*kept)[i]
	}
	on, asker := n.catalog.Member(q.Node), n.catalog.Member(from)
	switch {
	case n.catalog.Barred() != "": // it hears no news
		return reliance{Done: true}
	case n.CatalogVersion() < q.Catalog || on == nil || asker == nil || asker.Kind != member.Regional:
		return reliance{}
	}
	r := &reliance{question: q}
	*kept = append((*kept)[max(len(*kept)+1-reliancesKept, 0):], r)
	each := all(len(n.lanes)+1, func(*call.Error) { r.Done = true })
	for _, l := range n.allLanes() {
		l.Groups.Repairs.StrandedWithout(on.ID, func(count int, some []state.Group) {
			l.Outside(func() {
				r.Stranded, r.Some = r.Stranded+count, append(r.Some, some...)
				each(nil)
			})
		})
	}
	if n.config.Self.Kind == member.Edge && !n.mesh.Guard.SharesWith(on.ID) {
		each(nil)
		return *r
	}
	n.mesh.Health.Probe(on.ID)
	n.ask(on.Name, &query{Body: []byte(directory.Root), Holding: true}, func(_ []byte, err *call.Error) {
		r.Hears = err == nil
		each(nil)
	})
	return *r
}
