package apitest

import (
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const barrier = 7

func (n inner) RaiseBarrier(_ string, _ int, _ uint64, done func(uint64, *call.Error)) {
	done(barrier, nil)
}
func (n inner) Barrier() uint64               { return barrier }
func (n inner) Under(uint64) service.Importer { return n }
