package api

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"tagalong/internal/member"
)

// canvassed is so many that edges which are out by chance are never most of them.
const canvassed = 15

// EdgesHaveNoNews reports whether most of some edges answer, and know no later catalog than this node.
// They are spread over the cluster, and always the same, or a node that is cut off with a few would in time draw just those.
func (s *Server) EdgesHaveNoNews(ctx context.Context) bool {
	known, err := s.catalog(0)
	if err != nil {
		return false
	}
	edges := present(slices.DeleteFunc(slices.Clone(known.members), func(m member.Member) bool { return m.Kind != member.Edge }))
	rand.New(rand.NewPCG(uint64(member.IDOf(s.cfg.Self.Name)), 0)).Shuffle(len(edges), reflect.Swapper(edges))
	edges = edges[:min(len(edges), canvassed)]
	agree, others := 0, false
	for node, a := range s.gather(ctx, edges, func(string) question { return question{Catalog: true} }, time.Second) {
		var has uint64
		if a.decode(&has) == nil && has <= known.version {
			agree, others = agree+1, others || node != s.cfg.Self.Name
		}
	}
	return others && 2*agree > len(edges)
}
