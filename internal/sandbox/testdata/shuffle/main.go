// Command shuffle shows the Go runtime's own randomness.
package main

import (
	"fmt"
	"hash/maphash"
	"strconv"

	"tagalong/guest"
)

var letters = map[byte]bool{'a': true, 'b': true, 'c': true, 'd': true, 'e': true, 'f': true, 'g': true, 'h': true}

var _ = guest.Define("shuffle", guest.Strict).
	Read("first", guest.NoPlayers, func(*guest.Call) ([]byte, error) {
		for letter := range letters {
			return []byte{letter}, nil
		}
		return nil, nil
	}).
	Read("select", guest.NoPlayers, func(*guest.Call) (chosen []byte, _ error) {
		left, right := make(chan bool), make(chan bool)
		close(left)
		close(right)
		for range 8 {
			select {
			case <-left:
				chosen = append(chosen, 'l')
			case <-right:
				chosen = append(chosen, 'r')
			}
		}
		return chosen, nil
	}).
	Read("hash", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		for range len(c.Argument()) {
			maphash.MakeSeed()
		}
		return strconv.AppendUint(nil, maphash.String(maphash.MakeSeed(), "lantern"), 10), nil
	}).
	Write("refuse", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		return nil, fmt.Errorf("%x %x", maphash.String(maphash.MakeSeed(), "lantern"), c.Rand().Uint64())
	})

func main() {}
