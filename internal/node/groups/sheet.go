package groups

import (
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// handIn takes a site's whole sheet in one commit, or none of it.
func (s *Server) handIn(g *group, c *route.Call, sheet *state.Sheet) {
	if sheet.FunctionVersion > s.VersionOf(g.Group) {
		s.wait(g, c, forCatalog)
		return
	}
	if v := s.admit(g, c, changeKeys); v == stop {
		return
	}
	switch {
	case sheet.Born == g.Header.Born && state.MergedCount(g.Keys(), sheet.SheetName) >= sheet.Count:
		s.replyAfterRead(g, c, core.Committed, s.answer(g))
	case g.Header.Level != call.Causal || s.Invoker.LocalKeys(g.Group, sheet.FunctionVersion) == "" || !sheet.Fits(&g.Header, g.Keys()):
		s.replyAfterRead(g, c, core.Linearizable, route.Refusal(call.Conflict, "the sheet no longer fits %q", g.Group))
	default:
		if v := s.checkFeed(g, c); v == stop {
			return
		}
		lags := s.Time.ClocksLead() > 0 && !mutant.On("a lag stretches a sheet's lifetimes")
		if lags && sheet.Shorten(s.Time.Now().UnixMilli()) && s.awaitTime(g, c) == stop {
			return
		}
		d := g.admitted(changeKeys)
		s.feeder.Leap(g.Replica, d.Draft)
		d.KeepsSteps = true
		d.MergeSheet(sheet)
		s.commit(g, c, d, nil)
	}
}

// flushSession answers once all that a session names has been saved.
func (s *Server) flushSession(g *group, c *route.Call) {
	freshness := core.Linearizable // its answer names an epoch and a version
	if g.Header.Level == call.Causal {
		if v := s.awaitPast(g, c); v == stop {
			return
		}
		freshness = ownerFreshness(g)
	}
	a := s.answer(g)
	a.Result = []byte("{}")
	s.replyAfterRead(g, c, freshness, a)
}

// watchedSheet reports whether a watch has last been answered from a sheet. Its version is then the site's own, and says nothing here.
func watchedSheet(c *route.Call) bool {
	return len(c.Causal.Past.Sheets) > 0 && !mutant.On("a watch that has seen a sheet is held")
}

// inquiries are the sheets that waiting calls name. An owner stores nothing of those, since a token may be false.
type inquiries map[inquiryOf]inquiry

type inquiryOf struct {
	group state.Group
	mark  state.SheetMark
}

type inquiry struct {
	askedAt  time.Duration
	deniedAt time.Duration // the askedAt of the latest that the site has denied
}

const (
	inquireEvery = 100 * time.Millisecond
	maxInquiries = 4096
)

// judgeSheets says how the sheets that a call names stand to the group.
func (s *Server) judgeSheets(g *group, c *route.Call) state.Standing {
	standing, missing := g.Header.JudgeSheets(c.Causal.Past.Sheets, g.Group, g.Keys(), nil)
	if standing == state.Behind && s.neverComes(g, c, missing) {
		return state.Lost
	}
	return standing
}

// neverComes reports whether a sheet's writes that a call names are lost. If it can't tell, it asks their site.
// A denial counts only for the calls that came before its inquiry: a false token may name a Count that the sheet has yet to reach.
func (s *Server) neverComes(g *group, c *route.Call, mark state.SheetMark) bool {
	of := inquiryOf{g.Group, mark}
	last, open := s.inquiries[of]
	denied := last.deniedAt != 0 && (last.deniedAt >= c.Arrived || mutant.On("a denial counts for later calls"))
	if denied && !mutant.On("a lost sheet is awaited") || s.Table.Retired(state.VoterID{Node: mark.Node, Incarnation: mark.Incarnation}) {
		return true
	}
	if now := s.Now(); (open && now-last.askedAt >= inquireEvery || !open && len(s.inquiries) < maxInquiries) && s.Catalog.Member(mark.Node) != nil {
		last.askedAt = now
		s.inquiries[of] = last
		s.Links.Send(mark.Node, &copies.SheetInquiry{Group: g.Group, Mark: mark, Asked: now})
	}
	return mutant.On("a sheet that is out counts as lost")
}

func (s *Server) onSheetDenial(from frames.Sender, denial *copies.SheetDenial) {
	of := inquiryOf{denial.Group, denial.Mark}
	if last, open := s.inquiries[of]; open && from.ID == denial.Mark.Node && denial.Asked <= last.askedAt {
		last.deniedAt = max(last.deniedAt, denial.Asked)
		s.inquiries[of] = last
	}
}

func (open inquiries) expire(now time.Duration) {
	maps.DeleteFunc(open, func(_ inquiryOf, last inquiry) bool { return now-last.askedAt > call.DefaultTimeout })
}
