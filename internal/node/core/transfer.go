package core

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"tagalong/internal/node/state"
)

const (
	pieceBytes      = 128 << 10
	maxPieceBytes   = 4 << 20 // but for its last value
	transferTimeout = 30 * time.Second
	loggedBytes     = 4 << 20 // a smaller group is copied too often, and too quickly, to be news
	// blink is how long a transfer waits for a node that is found to be down, before it would have to begin again.
	blink = 3 * time.Second
)

// transfer streams a snapshot while writes go on, one piece in flight at a time.
//
// It needs no frozen view. Each piece carries the next keys as they are now, and the changes made since
// to keys that were already sent; so the pieces add up to the state at the moment the last one was cut.
// A piece is larger by twice what was written since the one before, so that it gains on the writer.
type transfer struct {
	piece    *piece
	header   state.Header // when the piece was cut
	cursor   string
	missed   btree.Map[string, state.Change] // the last change of each key
	owed     int                             // bytes that the next pieces may have beyond pieceBytes
	firstAsk uint64                          // of the present piece
	sent     bool

	// A catch-up sends these steps in place of its piece, which is empty.
	slice   []step
	backlog *backlog // nil in a snapshot
}

func (tr *transfer) miss(batch state.Batch) {
	if tr == nil || tr.piece.Last {
		return
	}
	for ch := range batch.All() {
		tr.owed += 2 * copiedBytes(ch)
		if ch.Key < tr.cursor {
			ch.Key, ch.Value = strings.Clone(ch.Key), bytes.Clone(ch.Value) // or each would keep its whole batch
			tr.missed.Set(ch.Key, ch)
		}
	}
}

// size is about how much memory the present piece takes.
func (tr *transfer) size() int { return state.Size(tr.piece.Changes) + sizeOf(tr.slice) }

// allowance is the extra time that a piece may take, since it yields to other traffic.
func (tr *transfer) allowance() time.Duration {
	if tr == nil {
		return 0
	}
	return 100*time.Millisecond + time.Duration(tr.size())*time.Microsecond
}

func (r *Replica) startTransfer(k *link) {
	r.seal()
	k.transfer = &transfer{piece: &piece{Transfer: r.table.ask()}, header: r.Header}
	if r.mayDiff(k) {
		r.atNextTick()
	} else {
		r.cutPiece(k, k.transfer.piece)
	}
}

func (r *Replica) nextPiece(k *link) {
	r.seal()
	last := k.transfer.piece
	r.cutPiece(k, &piece{Transfer: last.Transfer, Number: last.Number + 1})
}

func (r *Replica) cutPiece(k *link, p *piece) {
	tr, first := k.transfer, k.transfer.cursor == ""
	if first && r.Header.SnapshotBytes() > loggedBytes {
		r.table.Log.Info("copying a large group", "group", string(r.Group), "to", r.table.Links.Name(k.voter.Node), "copy", k.isCopy(),
			"bytes", r.Header.Bytes, "records", r.Header.Requests.Count)
	}
	p.Last, p.ValuesOnly = true, k.valuesOnly
	c := r.lead.change
	shares := c != nil && first && !k.valuesOnly
	if shares && c.snapshot.keys != nil && c.snapshot.base == r.Header.Base {
		p.Changes = c.snapshot.keys
	} else {
		tr.read(r.Keys(), k.below(), p)
	}
	if shares && p.Last {
		c.snapshot = wholeSnapshot{r.Header.Base, p.Changes}
	}
	*tr = transfer{piece: p, header: r.Header, cursor: tr.cursor, missed: tr.missed, owed: tr.owed}
	r.noteSize(k)
	r.table.countCopied(k.snapshotCause(), first, tr)
	r.atNextTick()
}

// wholeSnapshot is a state that fits one piece. A move sends it to up to four voters, and reads the disk once.
type wholeSnapshot struct {
	base state.Position
	keys []state.Change
}

func copiedBytes(ch state.Change) int { return 16 + len(ch.Key) + len(ch.Value) }

// read fills a piece with the changes that were missed, and the next keys.
func (tr *transfer) read(keys state.Keys, below string, p *piece) {
	size, room := 0, min(pieceBytes+tr.owed, maxPieceBytes)
	add := func(ch state.Change) { p.Changes, size = append(p.Changes, ch), size+copiedBytes(ch) }
	for tr.missed.Len() > 0 && size < room {
		_, ch, _ := tr.missed.PopMin()
		add(ch)
	}
	if p.Last = tr.missed.Len() == 0; p.Last {
		keys.Scan(tr.cursor, below, func(key, value []byte) bool {
			if size >= room {
				tr.cursor, p.Last = string(key), false
			} else {
				add(state.Change{Key: string(key), Value: bytes.Clone(value)})
			}
			return p.Last
		})
	}
	tr.owed -= room - pieceBytes
}

// Copying counts the groups that this node owns, and that lack a voter until its snapshot ends.
func (t *Table) Copying() (groups int) {
	for _, r := range t.active {
		if r.Owns() && slices.ContainsFunc(r.lead.links, func(k *link) bool {
			return k.transfer != nil && k.transfer.piece.Number > 0 && r.Header.Config.Has(k.voter)
		}) {
			groups++
		}
	}
	return groups
}

// sendPiece sends the present piece if it is due. The last one installs a state, so it waits until that state may be shown.
func (r *Replica) sendPiece(k *link) {
	tr, ready := k.transfer, r.lead.synced
	if k.isCopy() {
		ready = r.lead.committed
	}
	if tr.sent || tr.piece.Last && ready.Position.Seq < tr.header.Position.Seq {
		return
	}
	if tr.backlog != nil {
		r.sendSlice(k)
		return
	}
	u := r.askInTransfer(k, &update{Header: tr.header, Piece: tr.piece})
	// A small snapshot is no heavier than a write, and a call may be waiting for it.
	if tr.piece.Number == 0 && tr.piece.Last && r.Header.Bytes < pieceBytes/8 && (len(r.lead.waiters) > 0 || r.lead.change != nil || k.isCopy() && !k.valuesOnly) {
		r.table.Links.Send(k.voter.Node, u)
	} else {
		r.table.Links.SendBulk(k.voter.Node, u)
	}
}

func (r *Replica) askInTransfer(k *link, u *update) *update {
	tr := k.transfer
	r.ask(k, u)
	if tr.sent, k.askedAt = true, r.table.Now(); tr.firstAsk == 0 {
		tr.firstAsk = u.Ask
	}
	return u
}
