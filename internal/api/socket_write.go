package api

import (
	"bytes"

	"tagalong/internal/api/frame"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// send queues a record for the end of the turn. Outside a turn, flush must follow.
func (k *socket) send(r record.Record) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sendLocked(&r)
}

// sendLocked sends a refusal in the place of an answer that finds no room.
func (k *socket) sendLocked(r *record.Record) {
	if err := k.offer(r, tinyAnswerBytes); err != nil {
		k.sendLocked(new(record.Answer(r.Tag, call.Instead(err, r.Reply.MaybeApplied()))))
	}
}

// offer queues a record, or says why there is no room for its result, unless that is tiny. It needs the socket's lock.
func (k *socket) offer(r *record.Record, tiny int) *call.Error {
	if k.closed || !k.screen(r) {
		return nil
	}
	large := len(r.Reply.Result)
	if r.Reply.Err != nil {
		r.Reply.Err = r.Reply.Told()
		large += len(r.Reply.Err.Detail)
	}
	if large <= tiny {
		large = 0
	} else if err := k.outgoing.reserve(k.payer(&k.server.answers), large); err != nil {
		return err
	}
	if k.unsent == nil {
		k.unsent = buffers.Get().(*bytes.Buffer)
		k.unsent.Write(make([]byte, frame.HeadRoom))
	}
	k.unsent.Grow(256 + large)
	n, _ := k.unsent.Write(r.Append(k.unsent.AvailableBuffer()))
	if k.reserved += large; k.reserveOrDrop(n - large) {
		k.reserved += n - large
	}
	if !k.listed {
		k.listed = true
		k.server.outbox.add(k, n)
	} else {
		k.server.outbox.bytes.Add(int64(n))
	}
	return nil
}

// reserveOrDrop takes room for what no refusal can replace, and drops a client that has left too much unread. It needs the socket's lock.
func (k *socket) reserveOrDrop(n int) bool {
	if !k.closed && !k.outgoing.insist(k.payer(&k.server.answers), n) {
		k.closed = true
		go k.tcp.Abort()
	}
	return !k.closed
}

// payer gives the account for the socket's use of a budget. It needs the socket's lock.
func (k *socket) payer(b *budget) account {
	if !k.standing {
		return k.asStranger()
	}
	return k.who.in(b)
}

func (k *socket) turnEnded() {
	k.mu.Lock()
	k.listed = false
	k.mu.Unlock()
	k.flush()
}

// flush never blocks: the connection keeps what the kernel won't take.
func (k *socket) flush() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.writing { // and will take this too, which keeps the order
		return
	}
	for k.writing = true; k.unsent != nil; {
		message, reserved, inPieces := k.unsent, k.reserved, k.inPieces
		k.unsent, k.reserved = nil, 0
		k.mu.Unlock()
		k.writeMessage(message.Bytes(), inPieces)
		recycle(message)
		k.outgoing.written(reserved)
		k.mu.Lock()
	}
	k.writing = false
}

func (k *socket) writeControl(control []byte) {
	k.mu.Lock()
	fits := k.reserveOrDrop(len(control) + writeBytes)
	k.mu.Unlock()
	if fits {
		k.write(control)
		k.outgoing.written(len(control) + writeBytes)
	}
}
