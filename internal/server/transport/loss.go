package transport

import "tagalong/internal/env"

// LostPackets reports whether the prompt connection to a peer has lost any since this was last asked.
func (n *Network) LostPackets(name string) bool {
	c := n.peer(name).links[env.Prompt].conn
	if c == nil {
		return false
	}
	before := c.lost
	_ = c.socket.Control(func(fd uintptr) { c.lost = max(c.lost, lostPackets(fd)) })
	return c.lost > before
}
