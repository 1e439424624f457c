package api

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

const (
	glanceWait    = time.Second
	overviewLasts = time.Second
	overviewMoves = 200
	rateSeconds   = 3 // calls a second are averaged over this many
)

// overview is the console's picture of the cluster. All viewers share it, and it is gathered only while someone looks.
// Each node is asked only for what is new since its last answer, so a round costs a few hundred bytes a node.
type overview struct {
	mu       sync.Mutex
	taken    time.Time
	nodes    []schema.NodeGlance
	heard    map[string]lastGlance
	seconds  history
	moves    []service.Move
	crashing []function.Crashing
}

type lastGlance struct {
	glanceQuestion
	at               time.Time
	cpuSeconds       float64
	moves, takeovers uint64
}

// A glanceQuestion asks for the seconds and moves after those that the asker has.
type glanceQuestion struct {
	Second int64     `json:"second"`
	Move   time.Time `json:"move"`
}

type glance struct {
	State          string              `json:"state"`
	Owned          int64               `json:"owned"`
	Voters         int64               `json:"seats"`
	Moved          uint64              `json:"moved"` // with the takeovers
	Takeovers      uint64              `json:"takeovers"`
	Crashing       []function.Crashing `json:"crashing,omitempty"`
	CallsPerSecond float64             `json:"rate"`
	Process        schema.Process      `json:"process"`
	Seconds        []schema.Second     `json:"seconds"`
	Moves          []service.Move      `json:"moves"`
}

func (s *Server) glance(n service.Node, q glanceQuestion) glance {
	status, now := n.Status(), s.now().Unix()
	g := glance{State: "up", Owned: status.Owned, Voters: status.Voters, Moved: status.Counters.Moves + status.Counters.Takeovers, Process: s.process(), Seconds: s.meter.between(q.Second, now)}
	if g.Takeovers, g.Crashing = status.Counters.Takeovers, s.usage(n).Crashing; status.Isolated {
		g.State = "cut_off"
	} else if !status.Ready {
		g.State = "starting"
	}
	for _, second := range s.meter.between(now-rateSeconds-1, now) {
		g.CallsPerSecond += float64(second.Calls+second.Bulk) / rateSeconds
	}
	for _, move := range status.RecentMoves {
		if move.At.After(q.Move) {
			g.Moves = append(g.Moves, move)
		}
	}
	return g
}

func (s *Server) showOverview(x *exchange) *call.Error {
	var since int64
	if err := x.query("since", &since); err != nil {
		return err
	}
	members, err := s.roster(x.Context())
	if err != nil {
		return err
	}
	conditions, err := s.setting(x, service.ConditionsSetting)
	if err != nil {
		return err
	}
	o := &s.overview
	o.mu.Lock()
	if time.Since(o.taken) >= overviewLasts {
		s.refreshOverview(members)
	}
	now := s.now()
	shown := schema.Overview{
		Time: now.UTC(), BudgetMs: float64(service.ReadConditions(conditions).Allowance(0).Milliseconds()),
		Node: s.cfg.Self.Name, Closure: s.lockouts.Load().Closure(), Crashing: o.crashing, Nodes: o.nodes, Seconds: orEmpty(o.seconds.between(since-1, now.Unix())), Moves: orEmpty(slices.Clone(o.moves)),
	}
	o.mu.Unlock()
	return x.send(shown, nil)
}

func (s *Server) refreshOverview(members []member.Member) {
	o := &s.overview
	if o.heard == nil {
		o.heard = map[string]lastGlance{}
	}
	answers := s.gather(s.alive, present(members), func(node string) question {
		return question{Glance: new(o.heard[node].glanceQuestion)}
	}, glanceWait)
	o.taken, o.crashing, o.nodes = time.Now(), nil, make([]schema.NodeGlance, 0, len(members))
	for _, m := range members {
		if m.Standing == member.Removed {
			continue
		}
		node := schema.NodeGlance{Entry: entryOf(m.Profile), Standing: m.Standing, State: "silent", Cores: m.Cores, MemoryMiB: m.MemoryMiB}
		if g := new(glance); answers[m.Name].decode(g) == nil {
			o.absorb(&node, g, answers[m.Name].at)
		}
		o.nodes = append(o.nodes, node)
	}
	slices.SortStableFunc(o.moves, func(a, b service.Move) int { return cmp.Compare(b.At.UnixNano(), a.At.UnixNano()) })
	o.moves = o.moves[:min(len(o.moves), overviewMoves)]
}

func (o *overview) absorb(node *schema.NodeGlance, g *glance, at time.Time) {
	last := o.heard[node.Name]
	node.State, node.Owned, node.Voters, node.CallsPerSecond, node.RSSBytes = g.State, g.Owned, g.Voters, g.CallsPerSecond, g.Process.RSSBytes
	if !last.at.IsZero() && at.After(last.at) {
		node.CPU = max(0, g.Process.CPUSeconds-last.cpuSeconds) / at.Sub(last.at).Seconds()
		rate := func(now, before uint64) float64 { return float64(now-min(now, before)) / at.Sub(last.at).Seconds() }
		node.MovesPerSecond, node.TakeoversPerSecond = rate(g.Moved-g.Takeovers, last.moves), rate(g.Takeovers, last.takeovers)
	}
	last.at, last.cpuSeconds, last.moves, last.takeovers = at, g.Process.CPUSeconds, g.Moved-g.Takeovers, g.Takeovers
	o.crashing = function.JoinCrashing(o.crashing, g.Crashing...)
	for _, second := range g.Seconds {
		o.seconds.add(second)
		last.Second = second.At
	}
	for _, move := range g.Moves {
		if o.moves = append(o.moves, move); move.At.After(last.Move) {
			last.Move = move.At
		}
	}
	o.heard[node.Name] = last
}
