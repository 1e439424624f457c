package node

import (
	"encoding/json"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

const adminTimeout = 20 * time.Second // for operations that may copy a whole group

// manage sends an operator's call to a group of a deployed function.
func (n *Node) manage(group call.Group, c *route.Call, options route.Options, done func(*route.Answer)) {
	n.anyLane().Invoker.Resolve(group, "", call.Caller{}, call.DefaultTimeout, func(err *call.Error) {
		if c.Group = state.GroupOf(group); err != nil {
			done(&route.Answer{Err: err})
		} else {
			n.send(c, options, done)
		}
	})
}

// Create implements service.Node.
func (n *Node) Create(group call.Group, level call.Level, done func(*call.Error)) {
	if level.String() == "" {
		done(call.Errorf(call.BadRequest, "a group's consistency is strict, bounded or causal"))
		return
	}
	n.manage(group, &route.Call{Op: route.Touch}, route.Options{Create: level}, func(a *route.Answer) {
		switch {
		case a.Deleted:
			done(call.Errorf(call.Conflict, "group %q was deleted, and its name can't be used again", group))
		case a.Err != nil:
			done(&call.Error{Code: a.Err.Code, Detail: a.Err.Detail, Trace: a.Err.Trace, MaybeApplied: a.Err.MaybeApplied || a.Err.Code == call.NoQuorum || a.Err.Code == call.Timeout})
		case a.Level != level:
			done(call.Errorf(call.Conflict, "group %q exists, and is %s", group, a.Level))
		default:
			done(nil)
		}
	})
}

// Inspect implements service.Node.
func (n *Node) Inspect(group call.Group, done func(service.GroupInfo, *call.Error)) {
	n.manage(group, &route.Call{Op: route.Inspect}, route.Options{}, func(a *route.Answer) {
		var info service.GroupInfo
		if a.Err == nil && json.Unmarshal(a.Result, &info) != nil {
			a.Err = call.Errorf(call.Timeout, "the owner's answer was unreadable")
		}
		if a.Err == nil || a.Err.Code != call.NoQuorum && a.Err.Code != call.Timeout {
			done(info, a.Err)
			return
		}
		places{Node: n}.Stranded(state.GroupOf(group), func(stranded bool) {
			err := *a.Err
			if stranded {
				err.Detail += "; it needs `tagalong recover`: " + service.NeverAnswers
			}
			done(info, &err)
		})
	})
}

// Move implements service.Node.
func (n *Node) Move(group call.Group, to string, done func(*call.Error)) {
	id := member.IDOf(to)
	move := func(unread *call.Error) {
		switch m := n.catalog.Member(id); {
		case m == nil && unread != nil:
			done(unread)
		case m == nil || m.Name != to:
			done(call.Errorf(call.NotFound, "there is no node %q", to))
		case m.Standing != member.Active:
			done(call.Errorf(call.Conflict, "node %q is %s", to, m.Standing))
		default:
			c, options := &route.Call{Op: route.Move, Argument: wire.Encode(&route.Destination{Node: id})}, route.Options{Timeout: adminTimeout / 2, Writes: true}
			n.manage(group, c, options, func(a *route.Answer) { done(a.Err) })
		}
	}
	if n.catalog.Member(id) == nil {
		n.catalog.Refresh(move)
	} else {
		move(nil)
	}
}

// Delete implements service.Node.
func (n *Node) Delete(group call.Group, done func(*call.Error)) { n.Under(0).Delete(group, done) }

// Delete implements service.Importer.
func (n importer) Delete(group call.Group, done func(*call.Error)) {
	n.manage(group, &route.Call{Op: route.Delete, Began: n.barrier, Restores: n.barrier != 0}, route.Options{Writes: true}, func(a *route.Answer) {
		if a.Deleted {
			a.Err = nil
		}
		done(a.Err)
	})
}

// Export implements service.Node.
func (n *Node) Export(group call.Group, done func([]byte, *call.Error)) {
	n.refuseUnused(group, func(err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			n.export(group, nil, done)
		}
	})
}

// ContinueExport implements service.Node.
func (n *Node) ContinueExport(group call.Group, previous []byte, done func([]byte, *call.Error)) {
	if span := state.LastSpan(previous); span.Next != "" {
		n.export(group, &span, done)
	} else {
		done(nil, nil)
	}
}

func (n *Node) export(group call.Group, after *state.Span, done func([]byte, *call.Error)) {
	c := &route.Call{Op: route.Export, Argument: wire.Encode(&route.Exporting{After: after})}
	n.manage(group, c, route.Options{Timeout: adminTimeout}, func(a *route.Answer) { done(a.Result, a.Err) })
}

// Deploy implements service.Node.
func (n *Node) Deploy(name string, code function.Code, manifest function.Manifest, done func(function.Deployment, *call.Error)) {
	n.DeployVersion(function.Deployment{Name: name, Code: code, Manifest: manifest}, done)
}

// DeployVersion implements service.Node.
func (n *Node) DeployVersion(next function.Deployment, done func(function.Deployment, *call.Error)) {
	name := next.Name
	err := invoke.CheckName(call.Group{Function: name, Name: name})
	if err == nil && (strings.HasPrefix(name, "$") || strings.Contains(name, "/")) {
		err = call.Errorf(call.BadRequest, "a function's name can't begin with $ or hold a slash: %q", name)
	}
	if err == nil && len(next.Manifest.Migrations) > 0 {
		err = n.needs(version.Fourth, "a list of migrations")
	}
	if err != nil {
		done(function.Deployment{}, err)
		return
	}
	next.Manifest.Level = max(next.Manifest.Level, call.Strict)
	n.openFeed(&next, func(err *call.Error) {
		if err != nil {
			done(function.Deployment{}, err)
		} else {
			n.deploy(next, done)
		}
	})
}

func (n *Node) deploy(next function.Deployment, done func(function.Deployment, *call.Error)) {
	n.catalog.Deploy(next, nil, func(deployed function.Deployment, err *call.Error) {
		if err != nil && err.Code == call.Conflict {
			n.catalog.Refresh(func(*call.Error) {
				versions := n.catalog.Versions(next.Name)
				if next.Version != 0 && next.Version <= uint64(len(versions)) || next.Barrier == 0 && function.CheckNext(versions, &next) != nil {
					done(deployed, err)
				} else {
					n.changeLevel(next, err, done)
				}
			})
		} else {
			done(deployed, err)
		}
	})
}

// PrepareBound implements service.Node.
func (n *Node) PrepareBound(function string, bound time.Duration, done func(*call.Error)) {
	n.catalog.PrepareBound(function, bound, done)
}

// SetStanding implements service.Node.
func (n *Node) SetStanding(node string, standing member.Standing, done func(*call.Error)) {
	if standing != member.Active && standing != member.Draining && standing != member.Removed && standing != member.RemovedDrained {
		done(call.Errorf(call.BadRequest, "a node's standing is active, draining or removed, not %q", standing))
		return
	}
	if standing == member.Removed || standing == member.RemovedDrained {
		n.remove(node, standing, terms{mayAnswer: true, loseGroups: mutant.On("a plain removal skips the gate")}, done)
	} else {
		n.catalog.SetStanding(node, standing, done)
	}
}

// SetSetting implements service.Node.
func (n *Node) SetSetting(name string, value []byte, done func(*call.Error)) {
	n.catalog.SetSetting(name, value, done)
}
