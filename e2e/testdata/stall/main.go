// A function for the tests of running a game live.
package main

import (
	"errors"

	"tagalong/guest"
)

var _ = guest.Define("stall", guest.Strict).
	Write("buy", guest.OwnPlayer, func(c *guest.Call) ([]byte, error) {
		c.Log("buying")
		switch string(c.Argument()) {
		case `"dear"`:
			return nil, errors.New("too few coins")
		case `"odd"`:
			panic("no such ware")
		case `"endless"`:
			for {
			}
		}
		return []byte(`{}`), nil
	})

func main() {}
