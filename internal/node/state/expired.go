package state

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

// ReadError gives the error of a read that has failed. If the read's ID may be that of a forgotten write, from when its method
// was one, the function's own error would say that the request was never applied.
func (r *Requests) ReadError(keys Keys, id RequestID, err *call.Error) *call.Error {
	if at, timed := id.time(); err == nil || !timed || id.Minted() || at > r.Horizon || mutant.On("a failed read denies a forgotten write") {
		return err
	}
	if _, expired := r.Admit(keys, id, 0, ""); expired != nil && expired.Code == call.RequestExpired {
		return expired
	}
	return err
}
