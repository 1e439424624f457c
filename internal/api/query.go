package api

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// A question is what one node's Server asks another's. It has one of its fields.
type question struct {
	Report  *reportQuestion   `json:"report,omitempty"`
	Glance  *glanceQuestion   `json:"glance,omitempty"`
	Logs    *logQuestion      `json:"logs,omitempty"`
	Failing *failingQuestion  `json:"failing,omitempty"`
	Calls   *schema.CallQuery `json:"calls,omitempty"`
	Catalog bool              `json:"catalog,omitempty"` // asks for its version
}

type reportQuestion struct {
	Links     bool `json:"links"`
	Functions bool `json:"functions"`
}

// Answer serves a peer's Query, within a turn.
func (s *Server) Answer(n service.Node, from string, asked []byte) []byte {
	s.learn(n)
	var q question
	_ = json.Unmarshal(asked, &q) // what this version can't read gets no answer
	switch {
	case (q.Logs != nil || q.Calls != nil || q.Failing != nil) && !s.trustsWithPlayers(from):
	case q.Report != nil:
		status := n.Status()
		status.Down, status.Awaiting, status.RecentMoves = orEmpty(status.Down), orEmpty(status.Awaiting), orEmpty(status.RecentMoves)
		report := schema.NodeReport{Status: &status, Process: s.process(), Usage: s.usage(n), Outdated: s.cfg.Host.Outdated(status.Version)}
		if !q.Report.Functions {
			report.Usage.Functions = nil
		}
		if q.Report.Links {
			report.Sent, report.Received = s.cfg.Host.Traffic()
		}
		return mustJSON(report)
	case q.Glance != nil:
		return mustJSON(s.glance(n, *q.Glance))
	case q.Failing != nil:
		return mustJSON(n.FailingGroups(q.Failing.From, failingPerPage+1))
	case q.Catalog:
		return mustJSON(n.CatalogVersion())
	case q.Calls != nil:
		return mustJSON(s.calls.Find(*q.Calls, s.now()))
	case q.Logs != nil:
		return mustJSON(s.logs.read(*q.Logs, s.now()))
	}
	return nil
}

// trustsWithPlayers reports whether a node may ask for what holds players' names and data. An edge may have been stolen.
func (s *Server) trustsWithPlayers(node string) bool {
	return node == s.cfg.Self.Name || s.rulesDate.Load().cluster < version.Fifth || s.cfg.Host.IsRegional(node)
}

// An answer is one node's, or why there is none.
type answer struct {
	node string
	at   time.Time
	data []byte
	err  *call.Error
}

func (a answer) decode(into any) *call.Error {
	if a.err != nil {
		return a.err
	}
	if err := json.Unmarshal(a.data, into); err != nil {
		return call.Errorf(call.Conflict, "its answer is unreadable, so it may run another version: %v", err)
	}
	return nil
}

// queryBatch is how many nodes are asked in one turn, so that calls get turns in between.
const queryBatch = 32

// put asks each node its question, and sends one answer for each to a channel that must have room for them.
func (s *Server) put(nodes []string, questionFor func(node string) question, answers chan<- answer) {
	for batch := range slices.Chunk(nodes, queryBatch) {
		questions := make([][]byte, len(batch))
		for i, node := range batch {
			questions[i] = mustJSON(questionFor(node))
		}
		s.inTurn(func(n service.Node) {
			for i, node := range batch {
				n.Query(node, questions[i], func(data []byte, err *call.Error) { answers <- answer{node, time.Now(), data, err} })
			}
		})
	}
}

// gather gives every node's answer, or an error for those that gave none within the wait.
func (s *Server) gather(ctx context.Context, nodes []string, questionFor func(node string) question, wait time.Duration) map[string]answer {
	gathered := make(map[string]answer, len(nodes))
	silence := call.Errorf(call.Timeout, "no answer reached %s within %v", s.cfg.Self.Name, wait)
	for _, node := range nodes {
		gathered[node] = answer{node: node, err: silence}
	}
	answers := make(chan answer, len(nodes))
	s.put(nodes, questionFor, answers)
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for range nodes {
		select {
		case a := <-answers:
			gathered[a.node] = a
		case <-ctx.Done():
			return gathered
		}
	}
	return gathered
}

// roster lists the cluster's nodes. One that has not joined yet knows only itself.
func (s *Server) roster(ctx context.Context) ([]member.Member, *call.Error) {
	members, err := Look(ctx, s, service.Node.Members)
	if len(members) == 0 {
		members = []member.Member{{Profile: s.cfg.Self, ID: member.IDOf(s.cfg.Self.Name), Standing: member.Active}}
	}
	return members, err
}

// present names the members that have not been removed.
func present(members []member.Member) (names []string) {
	for _, m := range members {
		if m.Standing != member.Removed {
			names = append(names, m.Name)
		}
	}
	return names
}

const statusWait = 3 * time.Second

func (s *Server) status(x *exchange) *call.Error {
	var q reportQuestion
	if err := cmp.Or(x.query("links", &q.Links), x.query("functions", &q.Functions)); err != nil {
		return err
	}
	var members []member.Member
	err := s.unlessNews(x.Context(), func() (err *call.Error) {
		members, err = s.roster(x.Context())
		if name := x.URL.Query().Get("node"); name != "" && err == nil {
			i := slices.IndexFunc(members, func(m member.Member) bool { return m.Name == name })
			if i < 0 {
				return call.Errorf(call.NotFound, "there is no node %.200q", name)
			}
			members = members[i : i+1]
		}
		return err
	})
	if err != nil {
		return err
	}
	status := schema.ClusterStatus{Time: s.now().UTC(), Closure: s.lockouts.Load().Closure(), Nodes: make([]schema.NodeStatus, len(members))}
	if status.Restore, err = s.restoreProgress(x); err != nil {
		return err
	}
	answers := s.gather(x.Context(), present(members), func(string) question { return question{Report: &q} }, statusWait)
	for i, m := range members {
		node := &status.Nodes[i]
		node.Member, node.Revoked = m, s.cfg.Host.Revoked(m.Name)
		if m.Standing == member.Removed {
			node.Error = "it was removed"
		} else if err := answers[m.Name].decode(&node.NodeReport); err != nil {
			node.Error, node.NodeReport = err.Detail, schema.NodeReport{}
		}
	}
	return x.send(status, nil)
}
