package frames

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A Port is a lane's end of the Links. Messages wait here on their way in and out, and nothing that a lane does with it changes the Links.
type Port struct {
	*Inbox

	links   *Links
	lane    *turn.Agenda
	input   turn.Mailbox[delivery]
	spoiled uint64 // the last frame that had a malformed message
	output  []posting
	encoded []byte // the output's messages
	encoder wire.Coder
}

type delivery struct {
	from Sender
	wire.Envelope
	frame uint64
}

type posting struct {
	to    member.ID
	bulk  bool
	bytes int
	by    turn.Deadline
	after turn.Mark // in a port the lane's own, and then the node's count

	untraced wire.Message // nil unless the node traces
}

// NewPort makes the next lane's port. The caller sets Admit.
func (l *Links) NewPort(lane *turn.Agenda) *Port {
	p := &Port{Inbox: new(Inbox), links: l, lane: lane}
	if p.input.Open(lane); l.tracing {
		p.heard = func(from Sender, msg wire.Message) { p.links.traceHeard(from, msg) }
	}
	l.ports = append(l.ports, p)
	return p
}

// Read has the port go by the Links, or by a twin of them.
func (p *Port) Read(l *Links) { p.links = l }

// Deliver handles the messages that have come.
func (p *Port) Deliver() {
	input := p.input.Take()
	for i := range input {
		if d := &input[i]; d.frame != p.spoiled && p.links.malformed(d.from.ID, p.handle(d.from, d.Envelope)) {
			p.spoiled = d.frame
		}
	}
	clear(input)
}

// Send sends a message at the end of this turn. A node may send to itself.
func (p *Port) Send(to member.ID, msg wire.Message) { p.Post(to, msg, turn.Now) }

// Post sends a message by a deadline.
func (p *Port) Post(to member.ID, msg wire.Message, by turn.Deadline) {
	p.add(posting{to: to, by: by}, msg)
}

// PostOnceDurable is Post for a message that mustn't leave before the disk holds a mark. The hub sends it as that sync ends, so it waits for no turn of the lane's.
func (p *Port) PostOnceDurable(written turn.Mark, to member.ID, msg wire.Message, by turn.Deadline) {
	p.lane.SyncBy(written, turn.Lazily)
	p.keep(posting{to: to, by: by, after: written, untraced: p.links.keepForTrace(msg)}, msg)
}

// SendBulk sends a large message in a frame of its own, which yields to all others.
func (p *Port) SendBulk(to member.ID, msg wire.Message) { p.add(posting{to: to, bulk: true}, msg) }

func (p *Port) add(o posting, msg wire.Message) {
	way := arrow(o.by != turn.Now)
	if o.bulk {
		way = "=>"
	}
	p.links.trace(way, o.to, msg)
	p.keep(o, msg)
}

func (p *Port) keep(o posting, msg wire.Message) {
	p.lane.Stir()
	before := len(p.encoded)
	p.encoded = p.encoder.AppendMessage(p.encoded, msg)
	o.bytes = len(p.encoded) - before
	p.output = append(p.output, o)
}

// Merge takes a port's output. Large messages leave at once.
func (l *Links) Merge(from *Port) {
	rest := from.encoded
	for _, o := range from.output {
		message := rest[:o.bytes]
		if rest = rest[o.bytes:]; o.bulk {
			l.sendBulk(l.peer(o.to), message)
		} else {
			o.after = from.lane.Count(o.after)
			l.postOnceDurable(o, message)
		}
	}
	from.output, from.encoded = from.output[:0], emptied(from.encoded)
}

// HasRoom reports whether a large message to a peer would be sent, as far as the network can tell.
func (p *Port) HasRoom(to member.ID) bool {
	waiting := 0
	for _, o := range p.output {
		if o.to == to {
			waiting += o.bytes
		}
	}
	l := p.links
	network, tells := l.turns.Network.(interface {
		HasRoom(peer string, behind int) bool
	})
	return !tells || to == l.Self || l.Name(to) == "" || network.HasRoom(l.Name(to), waiting)
}

// PassedOver names the peers whose large frames this node has had no room for, since it gave an earlier count.
func (p *Port) PassedOver(since uint64) (peers []string, count uint64) {
	if network, tells := p.links.turns.Network.(interface {
		PassedOver(since uint64) ([]string, uint64)
	}); tells {
		return network.PassedOver(since)
	}
	return nil, since
}

// Name is that of Links.
func (p *Port) Name(id member.ID) string { return p.links.Name(id) }

// IsRegional is that of Links.
func (p *Port) IsRegional(id member.ID) bool { return p.links.IsRegional(id) }

// Strain is that of Links.
func (p *Port) Strain(id member.ID) time.Duration { return p.links.Strain(id) }

// Started is that of Links.
func (p *Port) Started() bool { return p.links.Started() }

// Version is the cluster's, as this node knows it.
func (p *Port) Version() version.Cluster { return p.links.Version }

// CatalogVersion is that of this node's copy.
func (p *Port) CatalogVersion() uint64 { return p.links.CatalogVersion }

// Pressed reports whether this node is under pressure.
func (p *Port) Pressed() bool { return p.links.Pressed }

// ShortPeers lists those that say that their disks are nearly full.
func (p *Port) ShortPeers() []member.ID { return p.links.short }

// OwnStrain is how long work has lately waited at this node.
func (p *Port) OwnStrain() time.Duration { return p.links.OwnStrain }
