package state

import "testing"

func TestAClockThatIsDecadesSlowSparesAKeyForADay(t *testing.T) {
	const hour = 60 * 60_000
	leap := Leap{From: 1, To: year2030}
	for after, want := range map[int64]bool{0: true, 23 * hour: true, 25 * hour: false} {
		if now := year2030 + after; leap.spares(year2030-hour, now) > now != want {
			t.Errorf("after %d hours the key should be spared: %v", after/hour, want)
		}
	}
}

func TestASparedKeyIsSoonLookedAtAgainHoweverLongTheDispute(t *testing.T) {
	const now = year2030 + 60*60_000
	if until := (Leap{From: 1, To: year2030}).spares(year2030, now); until <= now || until > now+10_000 {
		t.Errorf("it is looked at after %d ms", until-now)
	}
}
