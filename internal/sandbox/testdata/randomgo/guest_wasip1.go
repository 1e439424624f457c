package main

import "tagalong/guest"

var _ = guest.Define("random", guest.Strict).Read("run", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return run(c.Argument()), nil })

func main() {}
