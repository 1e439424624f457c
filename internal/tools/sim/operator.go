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

// Operate begins an operator's command. One that an edge may not ask for is passed to a regional, as the API would have done at once.
func (m *Machine) Operate(run func(*node.Node, func(*call.Error)), done func(*call.Error)) {
	p := m.Process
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
	p.Post(func() {
		run(p.Node, func(err *call.Error) {
			if err != nil && m.Kind == member.Edge && strings.Contains(err.Detail, call.RegionalsOnly) {
				m.NearestRegional().Operate(run, finish)
			} else {
				finish(err)
			}
		})
	})
}

// NearestRegional is one that is running and that the machine can reach, if there is any.
func (m *Machine) NearestRegional() *Machine {
	distance := func(to *Machine) float64 {
		km := member.Kilometres(m.Lat, m.Lon, to.Lat, to.Lon)
		severs := func(c *Cut) bool { return c.Only == 0 && (c.Blocks(m, to) || c.Blocks(to, m)) }
		if to.Process == nil || to.Process.pauses > 0 || slices.ContainsFunc(m.Net.cuts, severs) {
			km += 1e6
		}
		return km
	}
	regionals := slices.DeleteFunc(slices.Clone(m.Machines), func(m *Machine) bool { return m.Kind != member.Regional })
	return slices.MinFunc(regionals, func(a, b *Machine) int { return cmp.Compare(distance(a), distance(b)) })
}
