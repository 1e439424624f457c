package apitest

import (
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const barrier = 7

func (n inner) RaiseBarrier(_ service.RestoreStep, done func(uint64, *call.Error)) {
	done(barrier, nil)
}
func (n inner) Barrier() uint64               { return barrier }
func (n inner) Under(uint64) service.Importer { return n }
func (n inner) ClosedFunctions() []string     { return nil }

func (n inner) ImportIfSameMail(group call.Group, archive []byte, done func(*call.Error)) {
	n.Import(group, archive, done)
}
