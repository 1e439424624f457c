package admin

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// In a large cluster some set of voters is mostly out at almost any moment, though never the same for long. So a list gives empty
// pages, and calls the roll of the nodes that may hide a group, until they are back. Each need be heard only once.
const (
	recallFor    = 40 * time.Second
	recallPrefix = "r."
	// With more than one node in so many silent, the outage is no everyday one, and a partial backup soon is worth more.
	everydayOneIn = 5
)

// recall is the cursor of a list that is waiting.
type recall struct {
	until int64 // Unix seconds
	nodes []member.ID
}

func (r *recall) Code(c *wire.Coder) {
	wire.Int(c, &r.until)
	wire.Each(c, &r.nodes, wire.Fixed32)
}

func (r *recall) String() string { return recallPrefix + cursorAlphabet.EncodeToString(wire.Encode(r)) }

// parseRecall gives nil for any other cursor.
func parseRecall(text string) *recall {
	text, prefixed := strings.CutPrefix(text, recallPrefix)
	r := new(recall)
	if data, err := cursorAlphabet.DecodeString(text); !prefixed || err != nil || wire.Decode(data, r) != nil {
		return nil
	}
	return r
}

// awaited gives the members that a list has yet to hear, which at its start are all.
func (s *Service) awaited(r *recall) []member.Member {
	return slices.DeleteFunc(s.roll(), func(m member.Member) bool { return r != nil && !slices.Contains(r.nodes, m.ID) })
}

// nextRecall gives nil unless the nodes are worth waiting for.
func (s *Service) nextRecall(last *recall, hiding []member.Member) *recall {
	now := s.mesh.Time.Now()
	next := &recall{until: now.Add(recallFor).Unix()}
	if last != nil {
		next.until = min(next.until, last.until)
	}
	hopeful := false
	for _, m := range hiding {
		next.nodes, hopeful = append(next.nodes, m.ID), hopeful || !s.mesh.Health.Lost(m.ID)
	}
	if !hopeful || now.Unix() >= next.until || len(hiding)*everydayOneIn > len(s.roll()) {
		return nil
	}
	return next
}
