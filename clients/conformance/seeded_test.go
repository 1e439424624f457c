package conformance

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/client"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of the seeded journeys")
	seeds     = flag.Uint64("seeds", 2, "how many seeded journeys each client makes")
)

// A journey is one player's writes amid faults that a seed draws. Each leg writes a key of its own, and its last write must win.
type journey struct {
	*city
	*rand.Rand
	group   group
	radio   *radio
	phone   *phone
	entries []string // from its cell's on
	key     string
	writes  []*journeyWrite // of this leg, in the order started
}

type journeyWrite struct {
	argument string
	call     *command
}

func TestSeededJourneys(t *testing.T) {
	forEachAdapter(t, func(t *testing.T, a adapter) {
		c := newCity(t, a)
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			c.tell(fmt.Sprint("seed ", seed), func(c *city) { seededJourney(c, seed) })
		}
	})
}

func seededJourney(c *city, seed uint64) {
	level := []client.Level{client.Strict, client.Causal}[seed%2]
	j := &journey{city: c, Rand: rand.New(rand.NewPCG(seed, 0)), group: c.kv(level), radio: newRadio(c), entries: []string{"e1", "e2", "e3"}}
	j.phone = c.attach(j.radio, j.entries[0])
	j.phone.call(j.group, "put", putting("start"))
	const legs = 5
	for leg := range legs {
		j.travel(leg)
	}
	j.phone.do("flush")
	for _, node := range []string{"e1", "e2", "e3", "e4"} {
		reader := c.attach(nil, node)
		reader.addSession(j.group, j.phone.session(j.group))
		reader.call(j.group, "put", putting("end")) // which follows all that this site holds
		for leg := range legs {
			equal(c, fmt.Sprint("the key of leg ", leg, " at ", node), reader.call(j.group, "get", fmt.Sprintf(`{"key":%q}`, keyOfLeg(leg))).text, value("last"))
		}
	}
}

// A cut-off site takes the writes of most legs, and only the owner those of the others.
func keyOfLeg(leg int) string { return fmt.Sprint([]string{"local/", "local/", ""}[leg%3], leg) }

func (j *journey) travel(leg int) {
	j.key, j.writes = keyOfLeg(leg), nil
	j.awaitSite(j.entries[0], j.group, j.phone)
	if j.IntN(4) > 0 {
		j.Fault("partition", j.entries[0])
		time.Sleep(1500 * time.Millisecond) // after which a site usually knows
	}
	events := []func(){j.changeCell, j.crossADeadSpot, j.crossADeadSpot, j.moveTheGroup, j.deploy, j.restartTheApp}
	for _, event := range j.Perm(len(events))[:3] {
		for range max(j.IntN(5)-2, 0) {
			j.write(j.patience())
		}
		time.Sleep(j.patience() / 2)
		events[event]()
	}
	j.setEntries(j.phone, j.radio, j.entries...)
	j.phone.call(j.group, "get", key) // the player is alone, so some entry has all that it has seen
	last := j.phone.start(j.group, "put", j.putting("last"))
	time.Sleep(300 * time.Millisecond)
	j.Fault("heal")
	last.must()
	j.setEntries(j.phone, j.radio, j.entries[0])
}

func (j *journey) putting(v any) string { return fmt.Sprintf(`{"key":%q,"value":"%v"}`, j.key, v) }

func (j *journey) write(patience time.Duration) *command {
	w := &journeyWrite{argument: j.putting(len(j.writes))}
	if j.IntN(5) == 0 {
		w.argument = "refused"
	}
	w.call, j.writes = j.phone.startWith(j.group, "put", w.argument, patience, ""), append(j.writes, w)
	return w.call
}

func (j *journey) patience() time.Duration {
	return []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, time.Second}[j.IntN(3)]
}

func (j *journey) changeCell() {
	j.entries = slices.Concat(j.entries[1:], j.entries[:1])
	j.setEntries(j.phone, j.radio, j.entries[0])
}

// crossADeadSpot has a write arrive, and its answer lost.
func (j *journey) crossADeadSpot() {
	j.radio.deaf.Store(true)
	j.write(300 * time.Millisecond).wait()
	j.radio.address.Add(1)
	j.radio.deaf.Store(false)
	j.changeCell()
}

func (j *journey) moveTheGroup() {
	to := j.entries[j.IntN(3)]
	go func() { _ = j.admin.Move(j.Context(), j.group[0], j.group[1], to) }() // that node may be cut off
}

func (j *journey) deploy() {
	if _, err := j.admin.Rollback(j.Context(), "kv", 1); err != nil { // which makes a new version
		j.Fatal(err)
	}
}

// restartTheApp hands the session over, and repeats the writes that may not have run.
func (j *journey) restartTheApp() {
	j.phone.do("close")
	next := j.adapter.start(j, j.Token)
	next.connect(j.Node("r1").URL).must()
	j.setEntries(next, j.radio, j.entries[0])
	next.addSession(j.group, j.phone.session(j.group))
	j.phone = next
	for _, w := range j.writes {
		if ended := w.call.wait(); ended.applied == "unknown" {
			w.call = next.startWith(j.group, "put", w.argument, j.patience(), ended.id)
		}
	}
}
