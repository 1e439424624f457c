package sandbox

import (
	"hash/maphash"
	"time"
)

// weight says where a call is best run.
type weight uint8

const (
	light  weight = iota // within the turn, since a worker would cost the node as much
	medium               // within the turn, while the node has time to spare
	heavy                // on a worker
	dear                 // on a worker that no cheaper call wants
)

// weigh goes by fuel where it can, since any call takes long if its caches are cold or the machine is busy.
func weigh(done report, took time.Duration) weight {
	switch fuel := done.fuel + done.unbilled; {
	case fuel > dearFuel:
		return dear
	case done.large, fuel > tryFuel, fuel > lightFuel && took > longTime:
		return heavy
	case fuel > lightFuel:
		return medium
	}
	return light
}

// habit is what a method's calls have weighed lately, whatever their group.
type habit struct {
	varied bool      // some call was more than light
	votes  [dear]int // votes[w] rises with each call above w, and falls with each other
}

const maxVotes = 8

func (h *habit) note(w weight) {
	h.varied = h.varied || w > light
	for above, votes := range h.votes {
		if w > weight(above) {
			h.votes[above] = min(votes+1, maxVotes)
		} else {
			h.votes[above] = max(votes-1, 0)
		}
	}
}

func (h *habit) usual() (w weight) {
	for w < dear && h.votes[w] > maxVotes/2 {
		w++
	}
	return w
}

// forecast remembers what each method last weighed on each group, since a call's work grows with the keys that it visits.
// It forgets as slots are taken by others, and a wrong guess costs only time.
type forecast struct {
	seed  maphash.Seed
	slots [1 << 13]uint32 // a hash, with a weight in its last two bits
}

func (f *forecast) slot(m *method, group string) (slot *uint32, tag uint32) {
	hash := maphash.String(f.seed, group) ^ m.salt
	return &f.slots[hash%uint64(len(f.slots))], uint32(hash>>32) &^ 3
}

func (f *forecast) expect(m *method, group string) weight {
	if !m.varied {
		return light
	}
	if slot, tag := f.slot(m, group); *slot&^3 == tag {
		return weight(*slot & 3)
	}
	return m.usual()
}

func (f *forecast) note(m *method, group string, w weight) {
	if m.note(w); m.varied {
		slot, tag := f.slot(m, group)
		*slot = tag | uint32(w)
	}
}

// ration limits some work to a share of the node's time. It is the time at which all so far will have been paid for.
type ration time.Duration

func (r *ration) spend(now, price time.Duration) { *r = ration(max(time.Duration(*r), now) + price) }

func (r ration) debt(now time.Duration) time.Duration { return time.Duration(r) - now }

// mediumPrice is for calls that are more than light, in fuel or in time. What they make others wait goes by the square of their length,
// so calls of 0.2 ms may have half of the turns' time between them, and those of 1 ms a tenth.
func mediumPrice(took time.Duration) time.Duration {
	const unit = 100 * time.Microsecond
	took = min(took, tryTime)
	return max(2*took, took*took/unit)
}

// spent reports whether the medium calls have had their share.
func (r ration) spent(now time.Duration) bool { return r.debt(now) > 6*time.Millisecond }

// A method that is slow for its fuel may overrun turns for a twentieth of the node's time. It starts with credit
// for one long overrun, since any call seems to overrun if the process is descheduled during it.
const (
	overrunPrice   = 20
	longestOverrun = 20 * time.Millisecond
	overrunCredit  = overrunPrice * longestOverrun
)

func (m *method) barred(now time.Duration) bool { return m.overruns.debt(now) > overrunCredit }

func (m *method) overran(now, took time.Duration) {
	m.overruns.spend(now, overrunPrice*min(took, longestOverrun))
}
