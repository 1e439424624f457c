package frames

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Sender is where a message came from. Of a node's own messages, only ID and Run are known.
type Sender struct {
	ID          member.ID
	Incarnation uint32
	Run         uint64
	Pass        uint64 // that the receiver gave to that run
	Synced      turn.Mark
	Tag         uint64          // proves to the sender that it has shown this Run and Synced
	Version     version.Cluster // of the frame
	Repeated    bool            // the frame may have been delivered before
	Ahead       bool            // it knows of a later cluster version than this node does
}

// Mark is how far the sender's disk was synced when the frame left.
func (s Sender) Mark() turn.Mark { return s.Synced }

// Inbox hands each message to the handler of its kind.
type Inbox struct {
	// Admit says whether a sender's guarded messages count.
	Admit func(Sender) bool
	// DeliverAll must park the lanes, and have them handle their messages. It comes before any for the hub that isn't express.
	DeliverAll func()

	heard      func(from Sender, msg wire.Message) // nil unless the node traces
	ports      []*Port                             // take the kinds that have no handler here
	dispatched uint64                              // frames
	handlers   [wire.Kinds]func(Sender, wire.Envelope) error
	bucketed   [wire.Kinds]bool
	handled    [wire.Kinds]tally
	coder      wire.Coder
}

type tally struct {
	of    reflect.Type
	count uint64
}

// Message is a *M that is a wire.Message.
type Message[M any] interface {
	*M
	wire.Message
}

// Handle routes one kind of message to f.
func Handle[M any, P Message[M]](in *Inbox, f func(Sender, P)) {
	HandleInPlace(in, func(from Sender, msg P) { f(from, new(*msg)) })
}

// HandleInPlace is Handle for an f that doesn't keep the message, though it may keep the slices in it.
func HandleInPlace[M any, P Message[M]](in *Inbox, f func(Sender, P)) {
	msg := P(new(M))
	kind := msg.Kind()
	in.handled[kind].of = reflect.TypeFor[M]()
	about, bucketed := any(msg).(wire.Bucketed)
	in.bucketed[kind] = bucketed
	in.handlers[kind] = func(from Sender, e wire.Envelope) error {
		in.handled[kind].count++
		err := in.coder.Decode(e.Body, msg)
		var bucket wire.Bucket
		if bucketed {
			bucket = about.Bucket()
		}
		if err == nil && bucket != e.Bucket { // or a peer could give a group to the wrong lane
			err = wire.ErrMalformed
		}
		if err == nil && (!kind.Guarded() || in.Admit(from)) {
			if in.heard != nil {
				in.heard(from, msg)
			}
			f(from, msg)
		}
		var blank M
		*msg = blank
		return err
	}
}

// Dispatch handles a frame's messages, up to the first that is malformed: the later ones may rely on it, unless they are for other lanes.
func (in *Inbox) Dispatch(from Sender, messages []byte) error {
	in.dispatched++
	frame := in.dispatched
	for len(messages) > 0 {
		e, rest, err := wire.NextEnvelope(messages)
		if err != nil {
			return err
		}
		if messages = rest; from.Ahead && !e.Kind.Timeless() {
			continue
		}
		if len(in.ports) > 0 && in.ports[0].handlers[e.Kind] != nil {
			for _, p := range in.portsFor(e) {
				p.input.Put(delivery{from, e, frame})
			}
			continue
		}
		if len(in.ports) > 0 && !express(e.Kind) {
			if in.DeliverAll(); slices.ContainsFunc(in.ports, func(p *Port) bool { return p.spoiled == frame }) {
				return nil // the port has reported it
			}
		}
		if err := in.handle(from, e); err != nil {
			return err
		}
	}
	return nil
}

// express is true of the frequent messages whose handlers change nothing that a lane reads, except through its twin. They may overtake the lanes' messages.
func express(kind wire.Kind) bool {
	return watchful(kind) || kind == wire.Resting || kind == wire.Follow || kind == wire.Inquest || kind == wire.Callers ||
		kind == wire.Introduce && mutant.On("a node vouches during a lane's turn")
}

// portsFor gives all for a message that is about no one group.
func (in *Inbox) portsFor(e wire.Envelope) []*Port {
	if !in.ports[0].bucketed[e.Kind] {
		return in.ports
	}
	return in.ports[e.Bucket.Lane(len(in.ports)):][:1]
}

func (in *Inbox) handle(from Sender, e wire.Envelope) error {
	if in.handlers[e.Kind] == nil {
		return fmt.Errorf("a message of the unknown kind %d", e.Kind)
	}
	if err := in.handlers[e.Kind](from, e); err != nil {
		return fmt.Errorf("a message of kind %d: %w", e.Kind, err)
	}
	return nil
}

// tallies has the ports' too.
func (in *Inbox) tallies() [wire.Kinds]tally {
	all := in.handled
	for _, p := range in.ports {
		for kind, own := range p.handled {
			if own.of != nil {
				all[kind] = tally{own.of, all[kind].count + own.count}
			}
		}
	}
	return all
}

// Messages counts the messages that this run has received, by kind.
func (in *Inbox) Messages() map[string]uint64 {
	counts := map[string]uint64{}
	for _, kind := range in.tallies() {
		if kind.count > 0 {
			counts[strings.ToLower(kind.of.Name())] = kind.count
		}
	}
	return counts
}

// Types gives the type of each kind that has a handler.
func (in *Inbox) Types() map[wire.Kind]reflect.Type {
	types := map[wire.Kind]reflect.Type{}
	for kind, handled := range in.tallies() {
		if handled.of != nil {
			types[wire.Kind(kind)] = handled.of
		}
	}
	return types
}
