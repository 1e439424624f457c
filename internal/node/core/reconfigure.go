package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
)

// changeTimeout is how long a change of voters may go without progress.
const changeTimeout = 3 * time.Second

// change is a move or a repair: enlist voters, let them catch up, commit a joint config, then the new one, and hand off.
// Calls go on throughout.
type change struct {
	nodes        []member.ID     // owner first. A sixth is the backstop's
	voters       []state.VoterID // zero until the node has answered
	under        uint64          // the config number that they were enlisted under
	reason       string
	urgent       bool
	amongVoters  bool   // the voters stay the same
	besideOutage bool   // a voter is out, so the others must first show that they can vote
	grows        bool   // to five, so the old voters must first answer among three, which confirms any that has booted (survey.go)
	since        uint64 // an ask: only answers to later ones count

	snapshot wholeSnapshot

	enlistedAt, progressAt time.Duration
	done                   func(ok bool)
}

// target gives the config that the change leads to.
func (c *change) target() state.Config { return state.ConfigOf(0, c.voters) }

// Changes counts the changes of voters under way on this node.
func (t *Table) Changes() int { return t.changes.Total() }

// Reconfiguring reports whether the owner is in the middle of a change of voters.
func (r *Replica) Reconfiguring() bool { return r.lead.change != nil || r.Header.Config.Joint() }

// Reconfigure moves the group to the given nodes, owner first. A sixth is for the backstop, which also stays if the voters do.
// Done is told later whether it got as far as the handoff, if there is one.
func (r *Replica) Reconfigure(nodes []member.ID, reason string, urgent bool, done func(ok bool)) {
	t, config := r.table, &r.Header.Config
	voting, backstop := nodes[:min(len(nodes), state.MaxVoters)], config.Backstop
	among := len(voting) == len(config.Voters) && !slices.ContainsFunc(voting, func(node member.ID) bool { return r.voterOn(node).Node == 0 })
	keeps := backstop.Node != 0 && !r.Gone(backstop)
	if among && keeps && len(nodes) == state.MaxVoters {
		nodes = append(slices.Clip(nodes), backstop.Node)
	}
	c := &change{nodes: nodes, voters: make([]state.VoterID, len(nodes)), under: config.Number, reason: reason, urgent: urgent, amongVoters: among, done: done}
	for i, node := range nodes {
		// The next owner is asked even if it has a voter, so that it loads the function first.
		if i == state.MaxVoters && keeps && node == backstop.Node {
			c.voters[i] = backstop
		} else if i > 0 || node == t.Self {
			c.voters[i] = r.voterOn(node)
		}
	}
	c.besideOutage = !c.amongVoters && slices.ContainsFunc(witnesses(&r.Header).Voters, t.absent)
	c.grows = len(voting) == state.MaxVoters && len(config.Voters) < state.MaxVoters
	c.since, c.progressAt = t.ask(), t.Now()
	r.lead.change = c
	t.changes.Add(1)
	r.atNextTick()
	r.enlist()
	r.nudgeChange()
}

func (r *Replica) enlist() {
	c := r.lead.change
	c.enlistedAt = r.table.Now()
	// Until the first voters hold it, a minted name may yet be born elsewhere, and a voter made now would be in that group's way.
	if h := &r.Header; h.Config.Number == 1 && h.Published == 0 && !r.ConfigCommitted() && !mutant.On("unborn group enlists voters") {
		return
	}
	for i, node := range c.nodes {
		if c.voters[i].Node == 0 {
			r.table.Links.Post(node, &enlist{address{r.Group, r.voterOn(node), r.lead.ballot}, c.under, i == 0, !c.urgent}, turn.LazilyIf(!c.urgent))
		}
	}
}

// voterOn gives a node's voter, or the zero VoterID.
func (r *Replica) voterOn(node member.ID) state.VoterID {
	for _, voter := range r.Header.Config.AllVoters() {
		if voter.Node == node && !r.Gone(voter) {
			return voter
		}
	}
	return state.VoterID{}
}

func (t *Table) onEnlist(from frames.Sender, e *enlist) {
	// A birth voter must come into being before another takes its place, or its group would lose a voter.
	t.voter(e.Group, e.Voter)
	generation := state.GenerationOf(e.Under)
	r := t.getSince(e.Group, generation)
	willing, ready := t.Listener.Welcome(e.Group)
	if r == nil && !willing || r != nil && r.generation() > generation {
		t.Links.Send(from.ID, &enlisted{report{address: e.address, Verdict: unknown}, e.Under})
		return
	}
	if r == nil {
		r = t.create(e.Group, 1+t.Rand.Uint32N(1<<28), e.Under)
		t.noteEnlistment(r)
	}
	// A voter that was removed and has yet to be deleted can serve again. It must then outlive the news of that removal.
	if r.MintedUnder < e.Under && !mutant.On("removed voter is named again as it was") {
		r.MintedUnder = e.Under
		r.save()
	}
	if ready || !e.ToOwn {
		e.Voter = r.ID
		reply := &enlisted{r.report(e.address, holds), e.Under}
		if !e.Lazy {
			t.Hurry(r.dirty)
		}
		t.AwaitLazily(r.dirty, func() { t.Links.Post(from.ID, reply, turn.LazilyIf(e.Lazy)) })
	}
}

func (t *Table) onEnlisted(from frames.Sender, e *enlisted) {
	r := t.resident.get(e.Group)
	if r == nil || !r.Owns() || r.lead.ballot != e.Ballot || r.lead.change == nil || r.lead.change.under != e.Under {
		return
	}
	l, c := r.lead, r.lead.change
	i := slices.Index(c.nodes, from.ID)
	if i < 0 || c.voters[i].Node != 0 {
		return
	}
	if e.Verdict != holds || l.link(e.Voter).gone {
		r.endChange(l)
		return
	}
	t.Guard.Witness(from)
	t.Guard.VouchedBy(from.ID) // so that its word is here in time for the joint config
	c.voters[i], c.progressAt = e.Voter, t.Now()
	if l.link(e.Voter) == noLink {
		r.addLink(e.Voter, e.Base)
	}
	r.nudgeChange()
}

// nudgeChange sends what the change waits for, and takes its next step if it waits for nothing.
func (r *Replica) nudgeChange() {
	r.atEndOfTurn()
	r.table.Later(r.advanceChange)
}

// mustAsk reports whether the change waits to see that a voter has caught up. That takes an answer to a later ask,
// and an idle group makes none. A handoff among voters waits only for the next owner. The change may be nil.
func (c *change) mustAsk(k *link) bool {
	return c != nil && k.asked <= max(c.since, k.rewound) &&
		(k.voter.Node == c.nodes[0] || c.besideOutage || c.grows || !c.amongVoters && slices.Contains(c.nodes, k.voter.Node))
}

// Settle carries on a change of voters that an earlier owner began.
func (r *Replica) Settle() { r.ReadLazily(Committed, func(bool) { r.advanceChange() }) }

// caughtUp reports whether a voter is following the owner's writes.
func (r *Replica) caughtUp(voter state.VoterID) bool {
	k := r.lead.link(voter)
	following := k.transfer == nil && !k.wary && k.Match > 0 && k.Answered > max(r.lead.change.since, k.rewound)
	return voter == r.ID && r.vouched() || following && r.table.Live(voter)
}

// advanceChange takes the next step of a change of voters, if the last one has committed.
func (r *Replica) advanceChange() {
	hasty := mutant.On("leave an uncommitted joint config") && r.Header.Config.Joint()
	if !r.Owns() || !r.ConfigCommitted() && !hasty {
		return
	}
	c, config := r.lead.change, r.Header.Config
	switch {
	case config.Joint() && slices.Contains(config.Next(), r.ID):
		r.setConfig(*config.Coming)
		r.advanceHandoff()
	case c == nil && config.Joint() && slices.Contains(config.Voters, r.ID):
		// It has taken over from the owner that began this change, and to finish it could hand the group straight back.
		r.setConfig(config.TakenBack())
	case c == nil && config.Joint():
		r.leave(config.Next())
	case c == nil && !config.Has(r.ID):
		r.leave(config.Voters)
	case c != nil:
		r.approach(c.target())
	}
}

// approach takes the next step of this owner's own change.
func (r *Replica) approach(target state.Config) {
	l, c, config := r.lead, r.lead.change, r.Header.Config
	switch {
	case slices.ContainsFunc(c.voters, func(voter state.VoterID) bool {
		stays := config.Has(voter) || voter == target.Backstop && config.Keeps(voter)
		return voter.Node == 0 || !stays && !r.caughtUp(voter)
	}):
	case config.Joint() || sameVoters(config.Voters, target.Voters) && config.Backstop == target.Backstop:
		r.advanceHandoff()
	case c.under != config.Number:
		r.endChange(l)
	// Until the upgrade is over, a backstop that is dropped passes for a witness. Restarted voters that lack its word can do without only if all of them answer.
	case !r.table.marksBackstops() && config.Backstop.Node != 0 && !target.Keeps(config.Backstop) && !r.table.Retired(config.Backstop) &&
		slices.ContainsFunc(target.Voters, r.table.absent):
		r.endChange(l)
	case sameVoters(config.Voters, target.Voters): // so no quorum changes
		config.Backstop = target.Backstop
		r.setConfig(config)
	case !r.caughtUp(c.voters[0]) || !target.Quorum(r.caughtUp) || (c.besideOutage || c.grows) && !config.Quorum(r.caughtUp):
	case c.besideOutage && r.strands(target.Voters):
		r.endChange(l)
	case !r.mayLeadTo(target):
	default:
		countReason(&r.table.Moved.Voters, c.reason)
		config.Coming = new(target)
		r.setConfig(config)
	}
}

// mayLeadTo reports whether the owner could vote in a joint config. If not, it could neither send that nor any later write.
func (r *Replica) mayLeadTo(next state.Config) bool {
	joint := state.Config{Number: r.Header.Config.Number + 1, Voters: r.Header.Config.Voters, Coming: &next}
	return r.vouched() && r.vouchedFor(&joint, r.Header.Born) || mutant.On("an owner writes a config that silences it")
}

func (t *Table) absent(voter state.VoterID) bool {
	return !t.Health.Up(voter.Node) && !t.Retired(voter)
}

// strands reports whether the next voters could leave a restarted voter unable to vote: they keep the absent one that it excuses,
// but too few of those that attest to the excuse. The joint config could then neither commit nor be taken back, so the group would stop.
func (r *Replica) strands(next []state.VoterID) bool {
	t, config := r.table, &r.Header.Config
	stays := func(voter state.VoterID) bool { return config.Has(voter) && t.Live(voter) }
	excusing := func(voter state.VoterID) bool {
		k := r.lead.link(voter)
		return voter == r.ID && r.excusing() || voter != r.ID && stays(voter) && (k.excusing || !r.caughtUp(voter))
	}
	return slices.ContainsFunc(next, t.absent) && !(&state.Config{Voters: next}).Quorum(stays) &&
		slices.ContainsFunc(config.Voters, excusing) && !mutant.On("move keeps an excused voter")
}

// leave has an owner that isn't among its group's next voters hand off to one that is.
func (r *Replica) leave(voters []state.VoterID) {
	live := slices.DeleteFunc(slices.Clone(voters), func(voter state.VoterID) bool { return r.Gone(voter) || !r.table.Health.Up(voter.Node) })
	if len(live) > 0 {
		// The first in line may reach no quorum, and be why this node took over.
		live = live[r.table.Rand.IntN(len(live)):]
		others := slices.DeleteFunc(state.Nodes(voters), func(node member.ID) bool { return node == live[0].Node })
		r.Reconfigure(append([]member.ID{live[0].Node}, others...), "its owner is no longer a voter", true, func(bool) {})
		for i, node := range others {
			r.lead.change.voters[i+1] = voters[slices.Index(state.Nodes(voters), node)]
		}
	}
}

func (r *Replica) advanceHandoff() {
	l, c := r.lead, r.lead.change
	if c == nil || !r.Header.Config.Has(c.voters[0]) || !r.caughtUp(c.voters[0]) {
		return
	}
	done := c.done
	c.done = nil
	r.table.Later(func() { done(true) })
	if c.voters[0] != r.ID {
		r.handOff(l.link(c.voters[0]), c)
		return
	}
	if header := r.Header; reorder(&header.Config, c.target().Voters) {
		r.Write(header, nil, nil)
	}
	r.endChange(l)
}

// reorder gives a config another order of succession, if that is all that differs. It is no matter of safety, so it needs no new number.
func reorder(config *state.Config, voters []state.VoterID) (changed bool) {
	if changed = !config.Joint() && sameVoters(config.Voters, voters) && !slices.Equal(config.Voters, voters); changed {
		config.Voters = voters
	}
	return changed
}

func sameVoters(a, b []state.VoterID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(voter state.VoterID) bool { return !slices.Contains(b, voter) })
}

func (r *Replica) setConfig(config state.Config) {
	if mutant.On("no joint config") && config.Joint() {
		config = *config.Coming
	}
	r.assert(oneChange, r.ConfigCommitted() || r.Header.Revocable && !config.Joint() && slices.Equal(config.Voters, r.Header.Config.Voters))
	header := r.Header
	r.table.configure(&header, config)
	r.Write(header, nil, nil)
	r.lead.configSeq = r.Header.Position.Seq
	if c := r.lead.change; c != nil {
		c.progressAt = r.table.Now()
	}
	r.relink()
}

// configure gives a header its next config, and numbers that.
func (t *Table) configure(header *state.Header, config state.Config) {
	last := header.Config
	header.Config = config
	header.Config.Number = last.Number + 1
	header.Revocable = header.Config.Joint()
	for _, voter := range last.Replicas() {
		switch {
		case t.Retired(voter) || config.Keeps(voter) && (config.Has(voter) || !last.Has(voter)):
		case last.Has(voter) || !t.marksBackstops() || mutant.On("a dropped backstop passes for a witness"):
			header.DropVoter(voter.Node) // even if it only stops voting, since it is still a witness
		default:
			header.DropBackstop(voter.Node)
		}
	}
}

func (t *Table) marksBackstops() bool { return t.Links.Version() >= version.Fifth }

// Renumber commits the same voters under the next number. That tells a learner, enlisted in vain under this one, that it may go.
func (r *Replica) Renumber() {
	if !r.Reconfiguring() && r.ConfigCommitted() {
		r.setConfig(r.Header.Config)
	}
}

func (r *Replica) endChange(l *leadership) {
	c := l.change
	if c == nil {
		return
	}
	l.change = nil
	r.table.changes.Add(-1)
	if c.done != nil {
		r.table.Later(func() { c.done(false) })
	}
	if r.Owns() {
		r.relink()
	}
}

// enlistsInVain reports whether the change waits for a node that is down. An owner far away finds that out only by asking.
func (r *Replica) enlistsInVain() bool {
	c := r.lead.change
	for i, node := range c.nodes {
		if c.voters[i].Node == 0 && !r.table.Health.Up(node) {
			return true
		}
	}
	return false
}

func (r *Replica) tickChange() {
	t, l, c := r.table, r.lead, r.lead.change
	if c == nil {
		return
	}
	for _, voter := range c.voters {
		if k := l.link(voter); k.transfer != nil && k.resends == 0 {
			c.progressAt = t.Now()
		}
	}
	if t.Now()-c.progressAt > changeTimeout || !t.Health.Up(c.nodes[0]) || r.enlistsInVain() {
		r.endChange(l)
		// Either side of a committed joint config is safe to go on with.
		if config := r.Header.Config; config.Joint() && r.ConfigCommitted() && slices.Contains(config.Voters, r.ID) {
			r.setConfig(config.TakenBack())
		}
		return
	}
	if t.Now()-c.enlistedAt > 2*t.Health.Timeout(c.nodes[0])+lazyAllowance {
		for i, node := range c.nodes {
			if c.voters[i].Node == 0 {
				t.Health.Probe(node)
			}
		}
		r.enlist()
		r.nudgeChange()
	}
}

// Hurried reports whether the owner is in a change of voters that doesn't go lazily.
func (r *Replica) Hurried() bool { return r.lead.change != nil && r.lead.change.urgent }
