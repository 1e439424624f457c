package liveness

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A standby must tell thousands of sockets of an outage, and a few of them make most of the calls. Only the edge itself knows which,
// so it keeps its standby informed. Those few can then be told on mere suspicion (journal/decisions/outages/telling-clients.md).
const (
	callersTicks = 20
	mostCallers  = 2048 // in one report; more would say little new
	// Clients hear of no suspicion this soon after a false one.
	suspicionPause = 2 * time.Second
)

// A Notifier is a host that tells its clients of outages.
type Notifier interface {
	// NoteCallers lists who has called at a peer since its last report, once for each call. The slice is only lent.
	NoteCallers(node string, players []call.PlayerHash)
	// Suspect says that a peer has missed its pulse, or that it has been heard since. A verdict may come between.
	Suspect(node string, silent bool)
	// Alarm follows the verdicts on both an edge and its standby, for each of the two.
	Alarm(node string)
}

type callers struct{ players []call.PlayerHash }

func (*callers) Kind() wire.Kind      { return wire.Callers }
func (m *callers) Code(c *wire.Coder) { wire.Each(c, &m.players, wire.Uint) }

type notices struct {
	notifier Notifier // may be nil
	recent   callers
}

// NoteCaller hears of a client's call or approach.
func (d *Detector) NoteCaller(player string) {
	if player != "" && len(d.recent.players) < mostCallers {
		d.recent.players = append(d.recent.players, call.HashPlayer(player))
	}
}

func (d *Detector) reportCallers() {
	if d.ticks%callersTicks != 0 || len(d.recent.players) == 0 {
		return
	}
	for _, p := range []*peer{d.standby(), d.third()} {
		if p != nil {
			d.links.Post(p.id, &d.recent, turn.Lazily)
		}
	}
	d.recent.players = d.recent.players[:0]
}

func (d *Detector) onCallers(from frames.Sender, m *callers) {
	if d.notifier != nil {
		d.notifier.NoteCallers(d.links.Name(from.ID), m.players)
	}
}

// standby gives the neighbour that an edge's clients would turn to, or nil.
func (d *Detector) standby() *peer {
	const candidates = 3
	near := d.Geography.Neighbours()
	if i := slices.IndexFunc(near[:min(len(near), candidates)], d.Up); i >= 0 && !d.Regional {
		return d.peer(near[i])
	}
	return nil
}

// third gives the edge where this one's clients keep their lookouts, or nil if the standby is in another domain too.
func (d *Detector) third() *peer {
	watchers, standby := d.Geography.Watchers(d.self), d.standby()
	if len(watchers) == 0 || standby == nil || d.Geography.Abroad(standby.id) || !d.Up(watchers[0]) || d.links.IsRegional(watchers[0]) {
		return nil
	}
	return d.peer(watchers[0])
}

// voiceSuspicion lets the clients' way over the radio overlap the check. Their calls still take nothing over before its verdict.
func (d *Detector) voiceSuspicion(p *peer) {
	// A node that hears nobody may be the one cut off, and would talk its own clients out of leaving.
	silent := p.probed && p.cause == missedPulse && p.answer.at != 0 && d.lastHeard > p.probedAt && d.mayAccuse(p)
	if silent && !p.suspected && d.notifier != nil && d.turns.Now() >= p.suspectFrom {
		p.suspected = true
		d.notifier.Suspect(d.links.Name(p.id), true)
	}
}

func (d *Detector) withdrawSuspicion(p *peer) {
	p.suspected, p.suspectFrom = false, d.turns.Now()+suspicionPause
	d.notifier.Suspect(d.links.Name(p.id), false)
}

// mayAccuse is false in a domain that is cut off. To that all others seem out, and it would talk its own clients out of leaving.
func (d *Detector) mayAccuse(p *peer) bool {
	return d.heardAbroad >= p.probedAt || !d.Geography.Abroad(p.id)
}

// tellClients passes a verdict on, and to lookouts too once the peer's standby is out as well.
func (d *Detector) tellClients(p *peer) {
	if !p.down || !d.mayAccuse(p) {
		return
	}
	if !p.told {
		p.told = true
		d.turns.Host.Health(d.links.Name(p.id), false)
	}
	if !p.alarmed && d.notifier != nil && d.announced && d.InDoubt() && d.standsAlone(p.id) { // an old verdict may be from a cut
		p.alarmed = true
		d.notifier.Alarm(d.links.Name(p.id))
	}
}
