package frames

import (
	"math/rand/v2"
	"testing"
)

func TestAFrameThatThousandsHaveOvertakenIsNoRepeat(t *testing.T) {
	var seen repeats
	for number := uint64(1); number < 5000; number++ {
		if number != 7 && seen.repeated(1, number) {
			t.Fatalf("frame %d is called a repeat", number)
		}
	}
	if first, second := seen.repeated(1, 7), seen.repeated(1, 7); first || !second {
		t.Errorf("the late frame is a repeat: %v, and then %v", first, second)
	}
}

func TestNoFrameIsFreshTwice(t *testing.T) {
	for seed := range uint64(200) {
		random, seen, arrived := rand.New(rand.NewPCG(seed, 0)), repeats{}, map[uint64]bool{}
		frames := 1 + random.Uint64N(1000)
		for range 2 * frames {
			number := 1 + random.Uint64N(frames)
			repeated := seen.repeated(1, number)
			// So few frames can't leave more gaps than are remembered.
			if arrived[number] && !repeated || !arrived[number] && repeated && frames <= 2*gapsRemembered {
				t.Fatalf("seed %d: frame %d has come before: %v, and is called a repeat: %v", seed, number, arrived[number], repeated)
			}
			if arrived[number] = true; len(seen[0].gaps) > gapsRemembered {
				t.Fatalf("seed %d: %d gaps are kept", seed, len(seen[0].gaps))
			}
		}
	}
}
