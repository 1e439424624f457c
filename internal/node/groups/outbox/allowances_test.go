package outbox

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

func TestAPlayerIsRepaidOnceForAReceiverThatExisted(t *testing.T) {
	late := call.Errorf(call.Timeout, "late")
	for name, c := range map[string]struct {
		answers []route.Answer
		repaid  float64
	}{
		"existed":            {[]route.Answer{{}, {}}, 1},
		"deleted":            {[]route.Answer{*route.Ended("f/g")}, 1},
		"out":                {[]route.Answer{{Err: late}}, 0},
		"out, and then back": {[]route.Answer{{Err: late}, {}}, 1},
		"born":               {[]route.Answer{{Created: true}, {}}, 0},
		"born unheard":       {[]route.Answer{{Err: late, MayHaveCreated: true}, {}}, 0},
	} {
		a := new(allowance)
		g := Group{charged: map[state.Group]*allowance{"f/g": a}}
		for i := range c.answers {
			g.settleCharge("f/g", &c.answers[i])
		}
		if a.groups != c.repaid {
			t.Errorf("%s: %g were repaid", name, a.groups)
		}
	}
}

func TestAllowancesFollowTheSettingsAndRepayDebts(t *testing.T) {
	var as allowances
	want := func(at time.Duration, groups float64) {
		t.Helper()
		if got := as.of("eve", at).groups; got != groups {
			t.Errorf("at %v there are %g, not %g", at, got, groups)
		}
	}
	as.follow(nil)
	want(0, 50)
	as.follow([]byte(`{"groups_per_hour":10,"group_burst":3}`))
	as.of("eve", 0).groups -= 20
	as.follow([]byte(`{"groups_per_hour":10,"group_burst":3,"issuer":"another"}`))
	want(time.Hour, -7)
	want(3*time.Hour, 3)
}
