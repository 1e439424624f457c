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
	if standby := d.standby(); standby != nil {
		d.links.Post(standby.id, &d.recent, turn.Lazily)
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

// voiceSuspicion lets the clients' way over the radio overlap the check. Their calls still take nothing over before its verdict.
func (d *Detector) voiceSuspicion(p *peer) {
	// A node that hears nobody may be the one cut off, and would talk its own clients out of leaving.
	silent := p.probed && p.cause == missedPulse && p.answer.at != 0 && d.lastHeard > p.probedAt
	if silent && !p.suspected && d.notifier != nil && d.turns.Now() >= p.suspectFrom {
		p.suspected = true
		d.notifier.Suspect(d.links.Name(p.id), true)
	}
}

func (d *Detector) withdrawSuspicion(p *peer) {
	p.suspected, p.suspectFrom = false, d.turns.Now()+suspicionPause
	d.notifier.Suspect(d.links.Name(p.id), false)
}

// raiseAlarm is for the clients that have nobody else to tell them. To a domain that is cut off all others seem out, so it keeps quiet.
func (d *Detector) raiseAlarm(p *peer) {
	if p.down && !p.alarmed && d.notifier != nil && d.heardAbroad > max(p.probedAt, d.backAt) && d.standsAlone(p.id) {
		p.alarmed = true
		d.notifier.Alarm(d.links.Name(p.id))
	}
}
