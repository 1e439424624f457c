package apitest

import (
	"crypto/rand"

	"tagalong/internal/call"
)

// Mint implements service.Node, with names that say which node made them.
func (n inner) Mint(function, prefix string, count int, _ call.Caller, done func([]string, *call.Error)) {
	if function != n.functions[0].Name {
		done(nil, call.Errorf(call.NotFound, "no such function"))
		return
	}
	names := make([]string, count)
	for i := range names {
		names[i] = prefix + "~" + n.Name + "." + rand.Text()
	}
	done(names, nil)
}
