package sim

import (
	"cmp"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
)

// operate begins an operator's command. One that an edge may not ask for is passed to a regional, as the API would have done at once.
func (m *machine) operate(run func(*node.Node, func(*call.Error)), done func(*call.Error)) {
	p := m.process
	if p == nil {
		done(call.Errorf(history.NoAnswer, "%s is down", m.Name))
		return
	}
	over := false
	finish := func(err *call.Error) {
		if !over {
			over = true
			done(err)
		}
	}
	p.whenGone = append(p.whenGone, func() { finish(call.Errorf(history.NoAnswer, "%s went down", m.Name)) })
	p.post(func() {
		run(p.node, func(err *call.Error) {
			if err != nil && m.Kind == member.Edge && strings.Contains(err.Detail, call.RegionalsOnly) {
				m.nearestRegional().operate(run, finish)
			} else {
				finish(err)
			}
		})
	})
}

// nearestRegional is one that is running and that the machine can reach, if there is any.
func (m *machine) nearestRegional() *machine {
	distance := func(to *machine) float64 {
		km := member.Kilometres(m.Lat, m.Lon, to.Lat, to.Lon)
		severs := func(c *cut) bool { return c.only == 0 && (c.blocks(m, to) || c.blocks(to, m)) }
		if to.process == nil || to.process.pauses > 0 || slices.ContainsFunc(m.net.cuts, severs) {
			km += 1e6
		}
		return km
	}
	regionals := slices.DeleteFunc(slices.Clone(m.machines), func(m *machine) bool { return m.Kind != member.Regional })
	return slices.MinFunc(regionals, func(a, b *machine) int { return cmp.Compare(distance(a), distance(b)) })
}
