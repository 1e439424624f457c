package catalog

import (
	"cmp"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// edit changes the root, and answers once the nodes in reach know of it.
func (k *Catalog) edit(method string, argument any, done func(result []byte, err *call.Error)) {
	k.write(method, argument, func(result []byte, err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			k.spread("", func() { done(result, nil) })
		}
	})
}

// write is edit, but answers once this node knows.
func (k *Catalog) write(method string, argument any, done func(result []byte, err *call.Error)) {
	c := &route.Call{Group: directory.Root, Method: method, Argument: toJSON(argument), ID: state.NewRequestID(k.Time.Now().UnixMilli(), k.Rand)}
	k.send(c, route.Options{Writes: true}, func(a *route.Answer) {
		if a.Err != nil {
			done(nil, a.Err)
			return
		}
		k.Refresh(func(err *call.Error) {
			if err != nil {
				done(nil, &call.Error{Code: err.Code, Detail: err.Detail, MaybeApplied: true})
				return
			}
			done(a.Result, nil)
		})
	})
}

// SetStanding drains or reinstates a node, unless it has changed from what this copy now says of it.
//
// It reads the root first. An owner that has lost its quorum may still take a write, which commits when the quorum is back:
// if that is when an empty machine takes the node's place, the change would fall on the newcomer.
func (k *Catalog) SetStanding(node string, standing member.Standing, done func(*call.Error)) {
	id := member.IDOf(node)
	seen := k.Member(id)
	k.readRoot(done, func() {
		m := cmp.Or(seen, k.Member(id), &member.Member{})
		k.edit(standingMethod, standingRequest{node, standing, m.Incarnation, m.Revision, judgement{}}, func(_ []byte, err *call.Error) { done(err) })
	})
}

func (k *Catalog) readRoot(failed func(*call.Error), then func()) {
	k.Refresh(func(unread *call.Error) {
		if unread != nil && !mutant.On("standing is written with no quorum") {
			failed(call.Errorf(call.NoQuorum, "the root is out of reach, so nothing was changed: %s", unread.Detail))
		} else {
			then()
		}
	})
}

// SetSetting stores a setting.
func (k *Catalog) SetSetting(name string, value []byte, done func(*call.Error)) {
	k.edit(settingMethod, settingRequest{name, value}, func(_ []byte, err *call.Error) { done(err) })
}
