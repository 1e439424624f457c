package api

import (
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
	if err := x.decode(new(call.Conditions), &change); err != nil {
		return err
	}
	var changed call.Conditions
	failure := s.changeSetting(x, service.ConditionsSetting, func(stored []byte) ([]byte, *call.Error) {
		changed = service.ReadConditions(stored)
		if err := json.Unmarshal(change, &changed); err != nil {
			return nil, call.Errorf(call.BadRequest, `the body must give "radio_ms" or "outage_share", as numbers: %v`, err)
		}
		if err := changed.Check(); err != nil {
			return nil, call.Errorf(call.BadRequest, "%v", err)
		}
		return mustJSON(changed), nil
	})
	return x.send(changed, failure)
}
