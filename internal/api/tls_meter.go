package api

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
)

const (
	recordHeadBytes = 5
	// recordOverhead is the most that a cipher adds to a record's text, unless the client pads it.
	recordOverhead = 64
)

// A secureConn is TLS that pays for what it keeps. crypto/tls gathers a whole handshake message before it judges it,
// which may be 256 KiB, and may come at any time.
type secureConn struct {
	*tls.Conn
	wire meteredConn
}

func newSecureConn(conn *clientConn) *secureConn {
	c := &secureConn{wire: meteredConn{pacedConn: pacedConn{Conn: conn.tcp, listener: conn.listener}, owner: conn}}
	c.Conn = tls.Server(&c.wire, conn.listener.secure)
	return c
}

func (c *secureConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.wire.plain += n
	return n, err
}

// A meteredConn lies under TLS, and counts the whole records that it has taken and given no text for.
// No client needs many of those, so they are charged to the strangers whoever sends them.
type meteredConn struct {
	pacedConn
	owner *clientConn

	// The connection's reader owns these.
	records   recordCount
	plain     int // bytes that have come out since TLS last asked for more
	swallowed int
	most      int // that it has swallowed, since its buffer never shrinks

	mu       sync.Mutex
	room     holding
	released bool
}

// Read is called only once TLS has used every whole record that it has.
func (c *meteredConn) Read(buffer []byte) (int, error) {
	bytes, records := c.records.takeWhole()
	if c.plain > 0 {
		c.swallowed, c.plain = max(bytes-records*recordOverhead-c.plain, 0), 0
	} else {
		c.swallowed += bytes
	}
	if c.swallowed > max(c.most, freeBufferBytes) {
		if c.most = c.swallowed; !c.pay(2 * (c.most - freeBufferBytes)) { // the buffer grows by doubling
			c.Abort()
			return 0, net.ErrClosed
		}
	}
	n, err := c.pacedConn.Read(buffer)
	c.records.add(buffer[:n])
	return n, err
}

func (c *meteredConn) pay(bytes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.released && c.room.resize(c.owner.asStranger(), bytes)
}

func (c *meteredConn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.released = true
	c.room.release()
}

// A recordCount follows a stream of TLS records, whose lengths are not encrypted.
type recordCount struct {
	head         [recordHeadBytes]byte
	at           int // in the current record
	bytes, whole int
}

func (r *recordCount) add(data []byte) {
	for len(data) > 0 {
		if r.at < recordHeadBytes {
			n := copy(r.head[r.at:], data)
			if r.at, data = r.at+n, data[n:]; r.at < recordHeadBytes {
				return
			}
		}
		length := int(binary.BigEndian.Uint16(r.head[3:]))
		n := min(len(data), recordHeadBytes+length-r.at)
		if r.at, data = r.at+n, data[n:]; r.at == recordHeadBytes+length {
			r.at, r.bytes, r.whole = 0, r.bytes+length, r.whole+1
		}
	}
}

// takeWhole gives the payloads and the number of the records that have ended since it was last called.
func (r *recordCount) takeWhole() (bytes, records int) {
	bytes, records, r.bytes, r.whole = r.bytes, r.whole, 0, 0
	return bytes, records
}
