package transport

import (
	"errors"
	"net"
)

// strangerBytes are plenty for a handshake and a request to join. TLS alone would gather 256 KiB for each of maxHandshakes.
const strangerBytes = 24 << 10

// A rationedConn bounds what is read from a caller until it has shown a certificate.
type rationedConn struct {
	net.Conn
	read      int
	certified bool
}

func (c *rationedConn) Read(buffer []byte) (int, error) {
	if c.certified {
		return c.Conn.Read(buffer)
	}
	if c.read > strangerBytes {
		return 0, errors.New("it has sent too much with no certificate")
	}
	n, err := c.Conn.Read(buffer)
	c.read += n
	return n, err
}
