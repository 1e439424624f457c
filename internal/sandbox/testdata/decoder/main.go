// A guest that converts as many small values as its argument says.
package main

import (
	"encoding/json"
	"strconv"
	"strings"

	"tagalong/guest"
)

type item struct {
	Name  string
	Tags  []string
	Stats map[string]int
	Part  *item
}

var _ = guest.Define("decoder", guest.Strict).
	Read("pointers", guest.NoPlayers, convert[*item](`{}`, false)).
	Read("lists", guest.NoPlayers, convert[[]string](`["rare","frost","old","blue","small","bound"]`, false)).
	Read("parts", guest.NoPlayers, convert[[]*item](many(`{}`), false)).
	Read("rows", guest.NoPlayers, convert[[][]string](many(`["a"]`), false)).
	Read("words", guest.NoPlayers, convert[[]any](many(`"a"`), false)).
	Read("pairs", guest.NoPlayers, convert[[]*item](`[{},{}]`, false)).
	Read("numbers", guest.NoPlayers, convert[int](`7`, true)).
	Read("items", guest.NoPlayers, convert[item](text, true))

const text = `{"Name":"lantern","Tags":["rare","frost"],"Stats":{"luck":2},"Part":{"Name":"wick"}}`

func many(text string) string { return "[" + strings.Repeat(text+",", 19) + text + "]" }

func convert[T any](text string, back bool) guest.Handler {
	return func(c *guest.Call) (result []byte, err error) {
		count, err := strconv.Atoi(string(c.Argument()))
		for data := []byte(text); count > 0 && err == nil; count-- {
			var value T
			if err = json.Unmarshal(data, &value); err == nil && back {
				result, err = json.Marshal(&value)
			}
		}
		return result, err
	}
}

func main() {}
