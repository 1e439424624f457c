package api

import (
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// changeSetting calls change again if another request has changed the setting meanwhile.
func (s *Server) changeSetting(x *exchange, name string, change func(stored []byte) ([]byte, *call.Error)) *call.Error {
	for {
		stored, err := s.setting(x, name)
		if err != nil {
			return err
		}
		changed, err := change(stored)
		if err != nil {
			return err
		}
		barrier := x.barrier()
		err = s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
			n.Under(barrier).SwapSetting(name, stored, changed, done)
		})
		if err == nil || err.Code != call.Conflict || err.MaybeApplied {
			return err
		}
		if err := s.readRoot(x); err != nil { // a restore's step may be over
			return err
		}
	}
}
