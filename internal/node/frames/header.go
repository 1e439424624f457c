package frames

import (
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// header is the same at every cluster version.
type header struct {
	version     version.Cluster // as the sender knows it. None of its messages is of a later one
	incarnation uint32
	run         uint64
	number      uint64 // among the prompt frames of this run to this peer
	mark        turn.Mark
	tag         uint64 // of the run and the mark
	pass        uint64
	catalog     uint64
	pressed     bool
	short       bool // of disk space. Before version.Fifth it is never set
	strain      uint8
	doubled     bool   // the frame goes by both lanes
	onlyFor     uint64 // the run that may take it then, or a call could run once on each side of a restart
	promise     uint8  // ms within which another frame will follow, or zero
}

func (h *header) Code(c *wire.Coder) {
	wire.Uint(c, &h.version)
	wire.Uint(c, &h.incarnation)
	wire.Fixed64(c, &h.run)
	wire.Uint(c, &h.number)
	wire.Uint(c, &h.mark)
	wire.Fixed64(c, &h.tag)
	wire.Uint(c, &h.pass)
	wire.Uint(c, &h.catalog)
	var dozes bool // set by some nodes of version 7, and of no use
	if wire.Flags(c, &h.pressed, &h.doubled, &dozes, &h.short); h.doubled {
		wire.Fixed64(c, &h.onlyFor)
	}
	wire.Uint(c, &h.strain)
	wire.Uint(c, &h.promise)
}

// MessagesOf gives what follows a frame's header.
func MessagesOf(frame []byte) []byte {
	c := wire.Reading(frame)
	new(header).Code(&c)
	messages, _ := c.Rest()
	return messages
}
