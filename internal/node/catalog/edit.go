package catalog

import (
	"cmp"
	"encoding/json"

	"tagalong/internal/call"
	"tagalong/internal/function"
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

// Deploy has the nodes load the code first and only then makes it current, so that no call waits for a compiler.
// A change of the function's level is a Conflict unless its notice still stands.
func (k *Catalog) Deploy(next function.Deployment, notice []byte, done func(function.Deployment, *call.Error)) {
	current := k.Current(next.Name)
	if current == nil || !lowersBound(k.highestBound(current), &next) || current.Manifest.Level != next.Manifest.Level && notice == nil {
		k.deploy(deployRequest{Deployment: next, Notice: notice}, done)
		return
	}
	next.Version = cmp.Or(next.Version, current.Version+1) // the announcement holds for no other
	k.lowerBound(current, declaredBound(&next), func(boundNotice []byte, err *call.Error) {
		if err != nil {
			done(function.Deployment{}, err)
		} else {
			k.deploy(deployRequest{Deployment: next, Notice: notice, BoundNotice: boundNotice}, done)
		}
	})
}

func (k *Catalog) deploy(req deployRequest, done func(function.Deployment, *call.Error)) {
	k.spread(req.Code.Module, func() {
		req.Restoring, req.Date, req.Key = req.Barrier, k.Time.Now().UnixMilli(), req.Secret
		k.edit(deployMethod, req, func(result []byte, err *call.Error) {
			var deployed function.Deployment
			if err == nil && json.Unmarshal(result, &deployed) != nil {
				err = &call.Error{Code: call.Timeout, Detail: "the root's answer was unreadable", MaybeApplied: true}
			}
			if err != nil || req.Restoring != 0 {
				done(deployed, err)
			} else {
				k.findUnaware(deployed, func(d function.Deployment) { done(d, nil) })
			}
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
