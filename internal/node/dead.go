package node

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// To retire a disk can't be undone, and one node's view of who is up may be wrong. So every node in reach is first asked whether it can do
// without that disk (reliance.go). A silent one holds nothing up: it still counts as a voter, and others can speak for its groups.

const (
	askRelianceEvery = 100 * time.Millisecond
	relianceSilences = 2 // after which a node is taken to be out
	removalTries     = 4
	strandedShown    = 5
)

// RemoveDead implements service.Node.
func (n *Node) RemoveDead(node string, loseGroups bool, done func(*call.Error)) {
	if seen := n.catalog.Member(member.IDOf(node)); seen == nil || seen.Name != node {
		done(call.Errorf(call.NotFound, "there is no node %q", node))
	} else {
		n.removeDead(*seen, loseGroups, removalTries, done)
	}
}

func (n *Node) removeDead(seen member.Member, loseGroups bool, tries int, done func(*call.Error)) {
	n.catalog.Retire(seen, func(judged func(*call.Error)) {
		n.askReliance(seen, func(all map[string]reliance) { judged(objection(seen.Name, all, loseGroups)) })
	}, func(err *call.Error, overtaken bool) {
		if overtaken && tries > 1 {
			n.removeDead(seen, loseGroups, tries-1, done)
		} else {
			done(err)
		}
	})
}

// objection says why a node may not be given up, or gives nil.
func objection(node string, all map[string]reliance, loseGroups bool) *call.Error {
	var hearers, counting []string
	var stranded []state.Group
	most := 0
	for name, r := range all {
		if r.Hears && !mutant.On("a node that others hear is given up") {
			hearers = append(hearers, name)
		} else if !r.Done {
			counting = append(counting, name)
		}
		stranded, most = append(stranded, r.Some...), max(most, r.Stranded)
	}
	stranded = slices.Compact(slices.Sorted(slices.Values(stranded)))
	switch {
	case len(hearers) > 0:
		return call.Errorf(call.Conflict, "%s is alive, and answers %s: mend the network, or leave out --dead, and it hands its replicas over first", node, someOf(hearers))
	case loseGroups || mutant.On("a removal strands groups"):
	case most > 0:
		return call.Errorf(call.Conflict, "without %s's disk, at least %d groups would be lost for good, such as %s: bring it back, or give them up with --lose-groups",
			node, max(most, len(stranded)), someOf(stranded))
	case len(counting) > 0:
		return call.Errorf(call.Timeout, "nothing was changed, since the groups that need %s are still being counted at %s", node, someOf(counting))
	}
	return nil
}

func someOf[S ~string](names []S) string {
	var some []string
	for _, name := range slices.Sorted(slices.Values(names))[:min(len(names), strandedShown)] {
		some = append(some, string(name))
	}
	return strings.Join(some, ", ")
}

// askReliance gives the last answer of each node that gave one.
func (n *Node) askReliance(on member.Member, done func(map[string]reliance)) {
	question := marked(relianceQuestion{n.mesh.Rand.Uint64(), on.ID, n.CatalogVersion()})
	others := slices.DeleteFunc(n.roll(), func(m member.Member) bool { return m.ID == on.ID && m.ID != n.mesh.Self })
	answers, deadline := map[string]reliance{}, n.mesh.Now()+adminTimeout
	each := all(len(others), func(*call.Error) { done(answers) })
	var ask func(m member.Member, silences int)
	ask = func(m member.Member, silences int) {
		n.mesh.Health.Probe(m.ID)
		n.Query(m.Name, question, func(answer []byte, err *call.Error) {
			var r reliance
			if err != nil {
				silences++
			} else {
				unmark(answer, &r) // one that can't be read is asked again
				answers[m.Name] = r
			}
			if r.Done || silences == relianceSilences || n.mesh.Now() > deadline {
				each(nil)
			} else {
				n.queries.after(n.mesh.Now()+askRelianceEvery, func() { ask(m, silences) })
			}
		})
	}
	for _, m := range others {
		ask(m, 0)
	}
}

// relianceMark begins the question and its answer. An earlier release takes the question for its host's, and answers with nothing.
var relianceMark = []byte("reliance:")

func marked(value any) []byte {
	text, _ := json.Marshal(value) // has nothing that could fail
	return slices.Concat(relianceMark, text)
}

func unmark(body []byte, value any) bool {
	text, found := bytes.CutPrefix(body, relianceMark)
	return found && json.Unmarshal(text, value) == nil
}
