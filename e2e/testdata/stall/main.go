// A function for the tests of running a game live.
package main

import (
	"errors"

	"tagalong/guest"
	"tagalong/guest/typed"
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
	}).
	Read("price", guest.AnyPlayer, typed.Handler(func(c *guest.Call, _ struct{}) (int, error) { return typed.Config(c, "price", 10), nil }))

func main() {}
