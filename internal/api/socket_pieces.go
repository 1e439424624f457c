package api

import (
	"time"

	"tagalong/internal/api/frame"
	"tagalong/internal/api/record"
)

// A long message on a slow link must not look like the silence of a dead connection, in either direction.
const (
	progressEvery = 100 * time.Millisecond
	// A browser shows only whole messages. A short first piece tells it early that more is coming.
	firstPieceBytes, pieceBytes = 4 << 10, 16 << 10
)

// progress is what a socket has said of the message that is arriving. The inflow's reader owns it.
type progress struct {
	wanted bool
	toldAt time.Time
}

// agree holds for the rest of the connection, whatever a later Auth says.
func (k *socket) agree(auth *record.Record) {
	k.progress.wanted = k.progress.wanted || auth.WantsProgress
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inPieces, k.inDeltas = k.inPieces || auth.TakesPieces, k.inDeltas || auth.TakesDeltas
}

// heardPart notes, and tells the client, that bytes have come though no whole message yet. Its Pong can't pass them.
func (k *socket) heardPart() {
	now := time.Now()
	k.heardAt.Store(int64(now.Sub(k.server.started)))
	if p := &k.progress; p.wanted && k.who != nil && now.Sub(p.toldAt) >= progressEvery {
		p.toldAt = now
		k.send(record.Record{Type: record.Progress})
	}
}

// writeMessage writes the records that follow frame.HeadRoom. Each piece's head takes the place of bytes that have been written.
func (k *socket) writeMessage(buffer []byte, inPieces bool) {
	for size := firstPieceBytes; inPieces && len(buffer)-frame.HeadRoom > size; size = pieceBytes {
		k.write(frame.Seal(frame.Binary, buffer[:frame.HeadRoom+size]))
		buffer = buffer[size:]
	}
	k.write(frame.Seal(frame.Binary, buffer))
}
