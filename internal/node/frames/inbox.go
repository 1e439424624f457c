package frames

import (
	"fmt"
	"reflect"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Sender is where a message came from. Of a node's own messages, only ID and Run are known.
type Sender struct {
	ID          member.ID
	Incarnation uint32
	Run         uint64
	Pass        uint64 // that the receiver gave to that run
	Synced      turn.Mark
	Tag         uint64 // proves to the sender that it has shown this Run and Synced
	Repeated    bool   // the frame may have been delivered before
	Ahead       bool   // it knows of a later cluster version than this node does
}

// Mark is how far the sender's disk was synced when the frame left.
func (s Sender) Mark() turn.Mark { return s.Synced }

// Inbox hands each message to the handler of its kind.
type Inbox struct {
	// Admit says whether a sender's guarded messages count.
	Admit func(Sender) bool
	// Trace may be nil.
	Trace func(from member.ID, msg wire.Message)

	port     *Port // takes the kinds that have no handler here. It may be nil
	handlers [wire.Kinds]func(Sender, []byte) error
	handled  [wire.Kinds]tally
	coder    wire.Coder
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
	in.handlers[kind] = func(from Sender, body []byte) error {
		in.handled[kind].count++
		err := in.coder.Decode(body, msg)
		if err == nil && (!kind.Guarded() || in.Admit(from)) {
			if in.Trace != nil {
				in.Trace(from.ID, msg)
			}
			f(from, msg)
		}
		var blank M
		*msg = blank
		return err
	}
}

// Dispatch handles a frame's messages, up to the first that is malformed: the later ones may rely on it.
func (in *Inbox) Dispatch(from Sender, messages []byte) error {
	first := true // of those for the port
	for len(messages) > 0 {
		e, rest, err := wire.NextEnvelope(messages)
		if err != nil {
			return err
		}
		if messages = rest; from.Ahead && !e.Kind.Timeless() {
			continue
		}
		if p := in.port; p != nil && p.handlers[e.Kind] != nil {
			p.input, first = append(p.input, delivery{from, e, first}), false
			continue
		} else if p != nil {
			if p.Overtaken(); !first && p.spoiled {
				return nil // the port has reported it
			}
		}
		if err := in.handle(from, e); err != nil {
			return err
		}
	}
	return nil
}

func (in *Inbox) handle(from Sender, e wire.Envelope) error {
	if in.handlers[e.Kind] == nil {
		return fmt.Errorf("a message of the unknown kind %d", e.Kind)
	}
	if err := in.handlers[e.Kind](from, e.Body); err != nil {
		return fmt.Errorf("a message of kind %d: %w", e.Kind, err)
	}
	return nil
}

// tallies has the port's too.
func (in *Inbox) tallies() [wire.Kinds]tally {
	all := in.handled
	for kind := range all {
		if all[kind].of == nil && in.port != nil {
			all[kind] = in.port.handled[kind]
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
