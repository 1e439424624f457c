package api

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/api/frame"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// closeWithin is how long a client has to read why its socket is closing. To close at once could reset the connection.
const closeWithin = time.Second

// An assembly is the message that a socket is reading. The inflow's reader owns it.
type assembly struct {
	begun     bool
	reserved  holding // for one that is large
	fragments []byte
	closing   bool // so all else that comes is dropped
}

// consume takes one frame, once it is whole.
func (k *socket) consume(data []byte) (used int, slowly func()) {
	if k.incoming.closing {
		return len(data), nil
	}
	head, err := frame.ParseHead(data)
	if err != nil {
		k.fail(frame.ProtocolError, err.Error())
		return len(data), nil
	}
	if head.Bytes == 0 || !head.Kind.IsControl() && !k.makeRoom(head) || len(data)-head.Bytes < head.Length {
		k.heardPart()
		return 0, nil
	}
	payload := head.Open(data)
	switch head.Kind {
	case frame.Ping:
		k.heard(time.Now())
		pong := frame.Control(frame.Pong, payload)
		slowly = func() { k.writeControl(pong) } // or anyone could keep the loop writing
	case frame.Pong: // unasked, it is a heartbeat
		k.heard(time.Now())
	case frame.Close:
		k.sayLast(frame.AnswerClose(payload))
	default:
		slowly = k.assemble(head, payload)
	}
	return head.Bytes + head.Length, slowly
}

func (k *socket) caughtUp() { k.flush() }

// buffers leaves out what makeRoom has taken.
func (k *socket) buffers(unread int) (account, int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	bytes := max(unread+cap(k.incoming.fragments)-k.incoming.reserved.bytes, 0) + len(k.token) + len(k.grant.renewal)
	for _, node := range k.observed {
		bytes += len(node)
	}
	return k.payer(&k.server.incoming), bytes
}

// uploader is who pays for what has come.
func (k *socket) uploader() account {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.payer(&k.server.incoming)
}

// makeRoom takes a large message's memory as soon as its size is known, or ends the socket.
func (k *socket) makeRoom(head frame.Head) bool {
	m := &k.incoming
	size := len(m.fragments) + head.Length
	room := allocated(size + size/4) // a buffer grows by a quarter at a time
	switch {
	case m.begun != (head.Kind == frame.Continuation):
		k.fail(frame.ProtocolError, "a message's frames are out of order")
	case head.Kind == frame.Text:
		k.fail(frame.Unsupported, "a message must be binary, not text")
	case size <= strangerMessageBytes:
	case k.who == nil:
		k.fail(frame.TooBig, fmt.Sprintf("a message is larger than %d bytes, and no token has been accepted", strangerMessageBytes))
	case size > record.MaxMessageBytes:
		k.fail(frame.TooBig, fmt.Sprintf("a message is larger than %d bytes", record.MaxMessageBytes))
	case room > m.reserved.bytes:
		if m.reserved.bytes == 0 { // a fragment doesn't tell how much will follow
			k.allow(time.Now(), timeToTransfer(record.MaxMessageBytes))
		}
		if from := k.uploader(); !m.reserved.resize(from, room) {
			k.fail(frame.TryLater, from.node.errFull().Detail)
		}
	}
	return !m.closing
}

func (k *socket) assemble(head frame.Head, message []byte) (slowly func()) {
	m := &k.incoming
	if m.begun || !head.Final {
		m.begun, m.fragments = true, append(m.fragments, message...)
		message = m.fragments
	}
	if !head.Final {
		k.heardPart()
		return nil
	}
	if !k.mustIdentify(message) {
		k.endMessage()
		k.receive(message, 0)
		return nil
	}
	kept, room := slices.Clone(message), m.reserved
	k.incoming = assembly{}
	return func() {
		defer room.release()
		if room.bytes > 0 || room.resize(k.uploader(), max(len(kept)-freeBufferBytes, 0)) {
			k.receive(kept, call.DefaultTimeout)
		} else { // a good token seldom needs a wait
			k.receive(kept, 0)
		}
	}
}

func (k *socket) endMessage() {
	k.incoming.reserved.release()
	k.incoming = assembly{}
}

// mustIdentify reports whether acting on a message takes the check of a token, which is slow and may block.
func (k *socket) mustIdentify(message []byte) bool {
	for len(message) > 0 && record.Type(message[0]) != record.Auth {
		length, n := binary.Uvarint(message[1:])
		if n <= 0 || length > uint64(len(message)-1-n) {
			message = nil // parsing will stop here too
		} else {
			message = message[1+n+int(length):]
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(message) > 0 || !k.server.stands(&k.grant)
}

func (k *socket) receive(message []byte, patience time.Duration) {
	arrived := k.arrival()
	if err := k.handle(message, arrived, patience); err != nil {
		k.fail(frame.ProtocolError, err.Error())
	} else {
		k.heard(arrived)
	}
}

// heard puts off the socket's end, unless a token or the rest of a large message is due.
func (k *socket) heard(now time.Time) {
	k.heardAt.Store(int64(now.Sub(k.server.started)))
	if k.review() && k.incoming.reserved.bytes == 0 {
		k.allow(now, silenceAllowed)
	}
}

func (k *socket) fail(status uint16, reason string) { k.sayLast(frame.Closing(status, reason)) }

// sayLast ends the node's half of the connection, and gives the client a moment to end its own.
func (k *socket) sayLast(closing []byte) {
	k.endMessage()
	k.incoming.closing = true
	k.silence()
	k.flush()
	k.write(closing)
	if k.tcp.Waiting() == 0 {
		_, _ = k.CloseWrite(), k.tcp.CloseWrite() // of TLS, if there is any, and of TCP
	}
	k.allow(time.Now(), closeWithin)
}
