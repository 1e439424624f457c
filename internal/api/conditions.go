package api

import (
	"bytes"
	"encoding/json"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

func (s *Server) conditions(x *exchange) *call.Error {
	stored, err := s.setting(x, service.ConditionsSetting)
	return x.send(service.ReadConditions(stored), err)
}

// setConditions changes those that the body names.
func (s *Server) setConditions(x *exchange) *call.Error {
	var change json.RawMessage
	if err := x.decode(&change); err != nil {
		return err
	}
	for {
		stored, failure := s.setting(x, service.ConditionsSetting)
		if failure != nil {
			return failure
		}
		changed, decoder := service.ReadConditions(stored), json.NewDecoder(bytes.NewReader(change))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&changed); err != nil {
			return call.Errorf(call.BadRequest, `the body must give "radio_ms" or "outage_share", as numbers: %v`, err)
		}
		if err := changed.Check(); err != nil {
			return call.Errorf(call.BadRequest, "%v", err)
		}
		failure = s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
			n.SwapSetting(service.ConditionsSetting, stored, mustJSON(changed), done)
		})
		if failure == nil || failure.Code != call.Conflict || failure.MaybeApplied {
			return x.send(changed, failure)
		}
	}
}
