package feed

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

// MarkStaged has a page say which of its version's two codes made each change. That follows from the group's name, so it isn't stored.
func MarkStaged(decode service.PageDecoder, name string, versions []function.Deployment) service.PageDecoder {
	return func() (service.ChangePage, *call.Error) {
		page, err := decode()
		for i := range page.Changes {
			switch c := &page.Changes[i]; {
			case c.FunctionVersion > uint64(len(versions)):
				return service.ChangePage{}, call.Errorf(call.NoQuorum, "this node has yet to hear of version %d of %q, which has written to the feed", c.FunctionVersion, name)
			case c.FunctionVersion > 0:
				_, c.Staged = versions[c.FunctionVersion-1].CodeFor(call.Group{Function: name, Name: c.Group})
			}
		}
		return page, err
	}
}
