package api

import (
	"context"
	"encoding/json"

	"tagalong/internal/api/players"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// The switches of a live game are settings, which every node copies. So a call reads them where it is, and a change wakes no group.

// maxChangeBytes lets a restore bring all of them in one change.
const maxChangeBytes = 2 << 20

func (s *Server) showConfig(x *exchange) *call.Error {
	stored, err := s.setting(x, function.ConfigSetting)
	shown := schema.Config{Time: s.now().UTC(), Config: function.ReadConfig(stored)}
	shown.Config.DropEnded(shown.Time)
	return x.send(shown, err)
}

func (s *Server) changeConfig(x *exchange) *call.Error {
	var change schema.ConfigChange
	if err := x.decodeUpTo(maxChangeBytes, &change); err != nil {
		return err
	}
	if err := s.needs(x, version.Fourth, "config"); err != nil {
		return err
	}
	changed := schema.Config{Time: s.now().UTC()}
	err := s.changeSetting(x, function.ConfigSetting, func(stored []byte) ([]byte, *call.Error) {
		changed.Config = function.ReadConfig(stored)
		for _, name := range change.Unset {
			if changed.Config[name] == nil {
				return nil, call.Errorf(call.NotFound, "there is no config %.200q", name)
			}
			delete(changed.Config, name)
		}
		for _, v := range change.Set {
			if err := changed.Config.Set(v.Name, v.ConfigValue, changed.Time); err != nil {
				return nil, call.Errorf(call.BadRequest, "can't set %.200q: %v", v.Name, err)
			}
		}
		changed.Config.DropEnded(changed.Time)
		next, err := json.Marshal(changed.Config)
		if err != nil { // a year that has left the range of JSON's dates, on its way to UTC
			return nil, call.Errorf(call.BadRequest, "%v", err)
		} else if len(next) > function.MaxConfigBytes {
			return nil, call.Errorf(call.TooLarge, "the config would have %d bytes, and the limit is %d: keep large tables in a group", len(next), function.MaxConfigBytes)
		}
		return next, nil
	})
	if err == nil {
		changed.Unaware = s.unaware(x.Context())
	}
	return x.send(changed, err)
}

func (s *Server) showLockouts(x *exchange) *call.Error {
	_, err := s.catalog(0)
	return x.send(s.lockouts.Load().List(s.now()), err)
}

func (s *Server) changeLockouts(x *exchange) *call.Error {
	var change schema.LockoutChange
	if err := x.decodeUpTo(maxChangeBytes, &change); err != nil {
		return err
	}
	edits, refusal := players.Edits(change, s.now())
	if refusal != nil {
		return call.Errorf(call.BadRequest, "%v", refusal)
	}
	if err := s.needs(x, version.Fourth, "keeping players out"); err != nil {
		return err
	}
	apply := func(edit players.Edit) func([]byte) ([]byte, *call.Error) {
		return func(stored []byte) ([]byte, *call.Error) {
			next, err := edit.Apply(stored)
			if err != nil {
				return nil, call.Errorf(call.TooLarge, "%v", err)
			}
			return next, nil
		}
	}
	for _, edit := range edits { // so that a change which lacks room makes none of its writes
		stored, err := s.setting(x, edit.Setting)
		if err == nil {
			_, err = apply(edit)(stored)
		}
		if err != nil {
			return err
		}
	}
	for i, edit := range edits {
		if err := s.changeSetting(x, edit.Setting, apply(edit)); err != nil {
			return &call.Error{Code: err.Code, Detail: err.Detail, MaybeApplied: err.MaybeApplied || i > 0}
		}
	}
	unaware := s.unaware(x.Context())
	list := s.lockouts.Load().List(s.now())
	list.Unaware = unaware
	return x.send(list, nil)
}

// lockout says why a caller is kept out, or is nil.
func (s *Server) lockout(caller call.Caller) *call.Error {
	if l := s.lockouts.Load(); l != nil && caller.Kind == call.Player {
		return l.Refusal(caller.ID, s.now())
	}
	return nil
}

// needs refuses what a node of the release before would overlook.
func (s *Server) needs(x *exchange, least version.Cluster, what string) *call.Error {
	status, err := Look(x.Context(), s, service.Node.Status)
	if err == nil && status.Version < least {
		return call.Errorf(call.Conflict, "%s needs cluster version %d, and this cluster is at %d: see `tagalong upgrade`", what, least, status.Version)
	}
	return err
}

// unaware names the nodes that don't say that they know all that this one does.
func (s *Server) unaware(ctx context.Context) (behind []string) {
	_, _ = s.catalog(0) // it fails only as the node stops
	known := s.known.Load()
	nodes := present(known.members)
	answers := s.gather(ctx, nodes, func(string) question { return question{Catalog: true} }, statusWait)
	for _, node := range nodes {
		var has uint64
		if answers[node].decode(&has) != nil || has < known.version {
			behind = append(behind, node)
		}
	}
	return behind
}
