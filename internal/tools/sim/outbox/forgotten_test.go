package outbox

import (
	"errors"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim/stage"
)

func TestAPaymentThatWaitsUntilItsPotIsForgottenComesBack(t *testing.T) {
	t.Parallel()
	back := false
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		p := openPot(s)
		s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(p.pot, time.Hour, done) })
		p.pay()
		p.holdPayer(24 * time.Hour)
		s.Pass(20 * time.Second)
		p.forget(p.pot)
		p.holdPayer(0)
		back = p.comesBack()
	})
	knownbug.Shows(t, "sendor-outwaits-its-receiver", func() error { return unlessBack(back) })
}

func TestARestoredPaymentThatAForgottenPotNeverTookComesBack(t *testing.T) {
	t.Parallel()
	back := false
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		p := openPot(s)
		p.holdPayer(24 * time.Hour)
		p.pay()
		backup := s.Saved(p.payer)
		p.forget(p.pot)
		barrier := s.RaiseBarrier(1)
		s.ImportUnder(barrier, p.payer, backup)
		s.Demand("release", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(p.payer, 0, done) })
		back = p.comesBack()
	})
	knownbug.Shows(t, "restored-sendor-meets-forgotten-group", func() error { return unlessBack(back) })
}

func unlessBack(back bool) error {
	if !back {
		return errors.New("it has neither run nor come back")
	}
	return nil
}
