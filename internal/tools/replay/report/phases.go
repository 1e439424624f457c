package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Phase is a part of a call's time.
type Phase int

// The phases of a call add up to its latency.
const (
	OnRadio    Phase = iota
	InLag            // of the generator
	AtClient         // before the attempt that was answered: behind earlier writes, or in attempts that failed
	InSockets        // what nothing else accounts for: the kernels, and the entry's wait before it read the call
	InQueue          // for a turn, at the entry and at the node that ran it
	OnHops           // the city's delays from the cell to the entry, and on to that node
	Forwarding       // beyond those
	Seeking          // the queue and forwarding of a call that waited for a takeover or a route
	InFunction
	CommitWire // the city's delay to the nearest other domain
	CommitSync
	CommitRest // peers' turns, slow syncs, farther voters, and a real network
	phases
)

var phaseNames = [phases]string{"radio", "lag", "client", "sockets", "queue", "hops", "forwarding", "takeover or route", "function", "commit: wire", "sync", "peers"}

// Passage is where one call's time went, beside the least that it could have taken.
type Passage struct {
	Kind   string
	Phases [phases]time.Duration
	Floor  time.Duration
}

// passages are sums over some calls: their count, and in microseconds their floors and then each phase.
type passages [2 + phases]int64

func (p *passages) add(other *passages) {
	for i := range p {
		p[i] += other[i]
	}
}

// bandGrowth makes each band about 15% wider than the last, so a hundred cover all calls.
const bandGrowth = 0.14

// Profile sums the phases of answered calls in bands of their latency without the radio. So profiles add up, and the sum
// can still tell the slowest calls from the typical.
type Profile struct {
	Bands map[int]*passages `json:"bands"`
	Late  passages          `json:"late"`
}

func newProfile() *Profile { return &Profile{Bands: map[int]*passages{}} }

func (p *Profile) band(i int) *passages {
	if p.Bands[i] == nil {
		p.Bands[i] = new(passages)
	}
	return p.Bands[i]
}

func (p *Profile) add(o *Outcome) {
	one := passages{1, o.Passage.Floor.Microseconds()}
	for phase, took := range o.Passage.Phases {
		one[2+phase] = took.Microseconds()
	}
	p.band(int(math.Log1p(max(float64(o.Latency-o.Radio), 0)/1e5) / bandGrowth)).add(&one)
	if o.Latency > Deadline {
		p.Late.add(&one)
	}
}

func (p *Profile) merge(other *Profile) {
	for i, band := range other.Bands {
		p.band(i).add(band)
	}
	p.Late.add(&other.Late)
}

// Breakdown is the mean of some calls.
type Breakdown struct {
	Kind   string            `json:"kind"`
	Which  string            `json:"which"`
	Calls  int64             `json:"calls"`
	Took   Millis            `json:"took_ms"`
	Floor  Millis            `json:"floor_ms"`
	Phases map[string]Millis `json:"phases_ms"`
}

// between gives the calls whose rank lies between two shares. A band that is cut counts in proportion.
func (p *Profile) between(from, to float64) Breakdown {
	var all, below float64
	for _, band := range p.Bands {
		all += float64(band[0])
	}
	var sums [len(passages{})]float64
	for _, i := range slices.Sorted(maps.Keys(p.Bands)) {
		count := float64(p.Bands[i][0])
		taken := max(min(below+count, to*all)-max(below, from*all), 0)
		for j, sum := range p.Bands[i] {
			sums[j] += float64(sum) * taken / max(count, 1)
		}
		below += count
	}
	mean := func(sum float64) Millis { return Millis(sum / max(sums[0], 1e-9) / 1000) }
	b := Breakdown{Calls: int64(math.Ceil(sums[0] - 1e-6)), Floor: mean(sums[1]), Phases: map[string]Millis{}}
	for phase, name := range phaseNames {
		b.Phases[name] = mean(sums[2+phase])
		b.Took += b.Phases[name]
	}
	return b
}

func (p *Profile) late() Breakdown {
	return (&Profile{Bands: map[int]*passages{0: &p.Late}}).between(0, 1)
}

func (t *Tally) wholeProfile() *Profile {
	all := newProfile()
	for _, p := range t.Profiles {
		all.merge(p)
	}
	return all
}

// LongestWait names the phase in which late calls spent most time, the radio aside, and gives its share of that time.
func (t *Tally) LongestWait() string {
	late := newProfile()
	for _, p := range t.Profiles {
		late.Late.add(&p.Late)
	}
	waits, sum := late.Late[2+OnRadio+1:], int64(0)
	for _, wait := range waits {
		sum += wait
	}
	if sum == 0 {
		return ""
	}
	longest := slices.Index(waits, slices.Max(waits))
	return fmt.Sprintf("%s %d%%", phaseNames[int(OnRadio)+1+longest], 100*waits[longest]/sum)
}

func (t *Tally) breakdowns() (all []Breakdown) {
	describe := func(kind string, p *Profile) {
		for i, b := range []Breakdown{p.between(0.45, 0.55), p.between(0.99, 1), p.late()} {
			if b.Kind, b.Which = kind, [...]string{"typical", "slowest 1%", "late"}[i]; b.Calls > 0 {
				all = append(all, b)
			}
		}
	}
	describe(All, t.wholeProfile())
	for _, kind := range slices.SortedFunc(maps.Keys(t.Profiles), byLevel) {
		describe(kind, t.Profiles[kind])
	}
	return all
}

func breakdownTable(all []Breakdown) table {
	t := table{Title: "Where the time goes, ms", Head: append([]string{"calls", "took", "floor"}, phaseNames[:]...)}
	for _, b := range all {
		cells := []any{b.Kind + ": " + b.Which, b.Calls, b.Took, b.Floor}
		for _, name := range phaseNames {
			cells = append(cells, fmt.Sprintf("%.2f", float64(b.Phases[name])))
		}
		t.add(cells...)
	}
	return t
}
