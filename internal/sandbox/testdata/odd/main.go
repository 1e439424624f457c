// The guest's side of the tests that compare its encoding/json with the test's own.
package main

import (
	"tagalong/guest"
	"tagalong/internal/sandbox/testdata/odd/trials"
)

var _ = guest.Define("odd", guest.Strict).
	Read("try", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return []byte(trials.Run(c.Argument())), nil }).
	Read("together", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		reports, err := trials.RunTogether(string(c.Argument()))
		return []byte(reports), err
	}).
	Read("togetherAfterMuch", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		if _, err := trials.KeepNames(5); err != nil { // after which no strings share an array
			return nil, err
		}
		reports, err := trials.RunTogether(string(c.Argument()))
		return []byte(reports), err
	}).
	Read("serials", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return []byte(trials.Serials()), nil }).
	Read("dropEach", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, trials.DropEach() }).
	Read("dropParts", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, trials.DropParts() }).
	Read("dropLists", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, trials.DropLists() }).
	Read("keepNames", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return trials.KeepNames(70) }).
	Read("dropTexts", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, trials.DropTexts() }).
	Read("collect", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, trials.WhileCollecting() })

func main() {}
