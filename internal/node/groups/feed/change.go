package feed

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// head begins an encoded change. Its state.FedValues follow, to the end.
type head struct {
	Version, FunctionVersion uint64
	Time                     int64
	state.Cause
	Gap, Reset, Partial bool
	Lost                bool // the gap is of writes that readers were to get
}

func (h *head) Code(c *wire.Coder) {
	wire.Uint(c, &h.Version)
	wire.Uint(c, &h.FunctionVersion)
	wire.Int(c, &h.Time)
	wire.String(c, &h.Method)
	wire.Uint(c, &h.Caller.Kind)
	wire.String(c, &h.Caller.ID)
	wire.Flags(c, &h.Gap, &h.Reset, &h.Partial, &h.Lost)
}

// filledIn gives a change that refers to values, with those.
func filledIn(to, change []byte, keys state.Keys) []byte {
	var h head
	from, whole := wire.Reading(bytes.Clone(change)), wire.Writing(to) // reading the keys may spoil the change
	h.Code(&from)
	h.Code(&whole)
	state.FillIn(&whole, &from, keys)
	return whole.Written()
}

// item is one of a batch's changes. Its group is named without the function.
type item struct {
	group  string
	change []byte
}

func (it *item) Code(c *wire.Coder) {
	wire.String(c, &it.group)
	wire.Bytes(c, &it.change)
}

// appendChanges decodes a batch. That isn't whole if a group has lost changes before one of these,
// or if it is malformed, since a shard takes an edge's batch unread.
func (p *packer) appendChanges(changes []service.Change, stored []byte) (_ []service.Change, whole bool) {
	batch, sound := p.unpack(stored)
	if !sound {
		return changes, false
	}
	c, whole := wire.Reading(batch), true
	for !c.AtEnd() {
		var it item
		it.Code(&c)
		change, lost, ok := it.show()
		if !ok {
			return changes, false
		}
		changes, whole = append(changes, change), whole && !lost
	}
	return changes, whole && c.ReadAll()
}

func (it *item) show() (_ service.Change, lost, sound bool) {
	var h head
	c := wire.Reading(it.change)
	h.Code(&c)
	shown := service.Change{
		Group: it.group, Version: h.Version, Time: state.ShowTime(h.Time), Method: h.Method, Caller: showCaller(h.Cause),
		FunctionVersion: h.FunctionVersion, Keys: []service.Key{}, Gap: h.Gap, Reset: h.Reset, Partial: h.Partial,
	}
	for !c.AtEnd() {
		var v state.FedValue
		v.Code(&c)
		if _, ok := c.Rest(); ok {
			shown.Keys = append(shown.Keys, v.Show())
		}
	}
	return shown, h.Lost, c.ReadAll()
}

func showCaller(c state.Cause) string {
	switch c.Method {
	case "", state.CopyMethod, state.ExpireMethod, function.MigrateMethod:
		return ""
	}
	switch c.Caller.Kind {
	case call.Player:
		return "player:" + c.Caller.ID
	case call.FromGroup:
		return "group:" + c.Caller.ID
	case call.FromTimer:
		return "timer:" + c.Caller.ID
	default:
		return "admin"
	}
}
