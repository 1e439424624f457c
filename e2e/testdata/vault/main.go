// A function with a complete feed.
package main

import "tagalong/guest"

var _ = guest.Define("vault", guest.Strict).CompleteFeed("warehouse", "auditor").
	Write("put", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.Put("last", c.Argument())
		return nil, nil
	}).
	Read("get", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, nil })

func main() {}
