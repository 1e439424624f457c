package local

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
)

// A killed node's ports must stay free for it, yet refuse connections. So they come from below the range that
// kernels give to outgoing connections, and clusters keep out of each other's way by holding the UDP port
// at the head of each chunk that they use. The kernel lets go of that claim however its holder ends.
const (
	loopback   = "127.0.0.1"
	lowestPort = 8192
	chunkPorts = 32
	chunks     = (16384 - lowestPort) / chunkPorts // below the ports that any usual system gives to outgoing connections
)

type claim []io.Closer

func (c claim) release() {
	for _, socket := range c {
		_ = socket.Close()
	}
}

// ClaimPorts finds count free ports in a row on loopback. The same key tends to get the same ones.
func ClaimPorts(key string, count int) (_ Machine, release func(), _ error) {
	need := (count + chunkPorts - 1) / chunkPorts
	choices := chunks - need + 1
	err := errors.New("the city is too large for one machine")
	for try := range choices {
		first := (int(crc32.ChecksumIEEE([]byte(key))%chunks) + try) % choices
		m := Machine{Host: loopback, Port: lowestPort + first*chunkPorts}
		var held claim
		if held, err = claimChunks(m, need); err == nil {
			if err = checkFree(m, count); err == nil {
				return m, held.release, nil
			}
		}
		held.release()
	}
	return Machine{}, nil, fmt.Errorf("found no %d free ports in a row: %w", count, err)
}

func claimChunks(m Machine, count int) (held claim, err error) {
	for i := range count {
		socket, err := net.ListenPacket("udp", m.address(i*chunkPorts))
		if err != nil {
			return held, err
		}
		held = append(held, socket)
	}
	return held, nil
}

func checkFree(m Machine, count int) error {
	for i := range count {
		listener, err := net.Listen("tcp", m.address(i))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}
