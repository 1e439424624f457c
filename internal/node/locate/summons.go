package locate

import (
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/wire"
)

// Summons says that a player is at an entry, to the nodes that may have its groups.
type Summons struct {
	Player string
	Entry  member.ID
	Caller call.Caller // who says so

	passOn bool // it has come from another metro, to a regional
	latest bool // if this node has none of the groups, they have left the metro
}

// Kind implements wire.Message.
func (*Summons) Kind() wire.Kind { return wire.Summons }

// Code implements wire.Value.
func (m *Summons) Code(c *wire.Coder) {
	wire.String(c, &m.Player)
	wire.Fixed32(c, &m.Entry)
	wire.Uint(c, &m.Caller.Kind)
	wire.String(c, &m.Caller.ID)
	wire.Flags(c, &m.passOn, &m.latest)
}

// Summon draws a player's groups toward an entry. Only the entry itself looks for them in other metros.
func (l *Locator) Summon(player string, entry member.ID, caller call.Caller) {
	s := Summons{Player: player, Entry: entry, Caller: caller, latest: entry == l.Self}
	if !l.tellPlaces(s) && s.latest {
		l.tellAbroad(s)
	}
}

func (l *Locator) tellPlaces(s Summons) (told bool) {
	for _, node := range l.table.places(nil, playerKey(s.Player)) {
		if l.Links.Name(node) != "" {
			l.Links.Send(l.regionals.StandIn(node), &s)
			told, s.latest = true, false
		}
	}
	return told
}

func (l *Locator) tellAbroad(s Summons) {
	s.passOn, s.latest = true, false
	for _, regional := range l.regionals.ForeignRegionals() {
		l.Links.Send(regional, &s)
	}
}

func (l *Locator) onSummons(_ frames.Sender, s *Summons) {
	if s.passOn {
		s.passOn = false
		l.tellPlaces(*s)
	} else if !l.OnSummons(s) && s.latest {
		l.tellAbroad(*s)
	}
}
