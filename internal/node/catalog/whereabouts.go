package catalog

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// The root records addresses, but can't while its own voters don't find each other, as when all have moved at once.
// So a regional whose address is unrecorded tells the others, and they pass it on. One seed is then enough to find all.

const tellWhereaboutsEvery = time.Second / 2

// relocation is an address that the root has yet to record.
type relocation struct {
	Node, From, To string
	Mark           turn.Mark // of the node's disk, which orders its runs
}

func (r *relocation) Code(c *wire.Coder) {
	wire.String(c, &r.Node)
	wire.String(c, &r.From)
	wire.String(c, &r.To)
	wire.Uint(c, &r.Mark)
}

type whereabouts struct {
	Reply bool
	Moved []relocation
}

func (*whereabouts) Kind() wire.Kind { return wire.Whereabouts }
func (w *whereabouts) Code(c *wire.Coder) {
	wire.Flags(c, &w.Reply)
	wire.Slice(c, &w.Moved)
}

type rumours struct {
	moved  []relocation
	tellAt time.Duration
	heard  bool // from a regional that has moved, since this one last told
}

func (k *Catalog) tickWhereabouts() {
	m := k.members[k.Self]
	if m == nil || m.Kind != member.Regional || k.Now() < k.rumours.tellAt {
		return
	}
	if m.Address != k.self.Address && m.DiskID == k.identity.diskID {
		k.note(relocation{m.Name, m.Address, k.self.Address, k.Synced()})
	} else if !k.rumours.heard {
		return
	}
	k.rumours.tellAt, k.rumours.heard = k.Now()+tellWhereaboutsEvery, false
	for _, other := range k.Members() {
		if other.Kind == member.Regional && other.ID != k.Self && other.Standing != member.Removed {
			k.Links.Send(other.ID, &whereabouts{Moved: k.rumours.moved})
		}
	}
}

func (k *Catalog) onWhereabouts(from frames.Sender, w *whereabouts) {
	if m := k.members[from.ID]; m == nil || m.Kind != member.Regional {
		return
	}
	for _, r := range w.Moved {
		if r.Node != k.self.Name && k.note(r) {
			k.Links.Learn(r.Node, r.To)
			k.rumours.heard = k.rumours.heard || !w.Reply && member.IDOf(r.Node) == from.ID
		}
	}
	if !w.Reply {
		k.Links.Send(from.ID, &whereabouts{true, k.rumours.moved})
	}
}

// note keeps a relocation, unless a later one is known or the root has recorded it or another.
func (k *Catalog) note(r relocation) bool {
	if m := k.members[member.IDOf(r.Node)]; m == nil || m.Name != r.Node || m.Address != r.From {
		return false
	}
	k.rumours.moved = slices.DeleteFunc(k.rumours.moved, func(old relocation) bool {
		return old.From != k.members[member.IDOf(old.Node)].Address || old.Node == r.Node && old.Mark <= r.Mark
	})
	if slices.ContainsFunc(k.rumours.moved, func(later relocation) bool { return later.Node == r.Node }) {
		return false
	}
	k.rumours.moved = append(k.rumours.moved, r)
	return true
}
