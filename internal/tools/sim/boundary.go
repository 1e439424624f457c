package sim

import (
	"hash/maphash"
	"math"
	"reflect"
	"regexp"

	"tagalong/internal/node"
)

// One seed in so many has its lanes watched.
const watchedEvery = 7

// notShared are the types and fields that a lane may change, though the shared parts lead to them.
var notShared = map[string]bool{
	"lane.Lane": true, "frames.Port": true, "turn.Turns.agendas": true, "node.Node.views": true, "node.Node.ran": true, "rollback.Guard.views": true, "quota.Sums.all": true, "catalog.View": true, "node.laneTurn": true,
	"env.Env": true,
}

// sharedUnlessDetached may be changed by a lane that runs alone.
var sharedUnlessDetached = regexp.MustCompile(`^(placement\.|turn\.reading\.|quota\.|turn\.Turns\.(Agenda|resting|hedging)$|turn\.Agenda\.written$)`)

// watchLane fails the run if a node's shared state changes while its lane runs. A look costs as much as hundreds of runs, so it takes only some.
func (m *Machine) watchLane(n *node.Node) {
	const every = 211 // a prime, so that each run of each lane is seen
	var shared []any
	runs := 0
	shared = n.WatchLane(func(detached bool, run func()) {
		if runs++; runs%every != 0 {
			run()
			return
		}
		m.Stats["lane runs watched"]++
		if field := ChangedBy(run, detached, shared...); field != "" {
			m.Failf("%s: %s changed while the lane ran", m.Name, field)
		}
	})
}

// ChangedBy names a field that run changes among all that some values lead to, or gives "".
func ChangedBy(run func(), detached bool, values ...any) (changed string) {
	before := fingerprintOf(values)
	run()
	for field, sum := range fingerprintOf(values) {
		if sum != before[field] && (detached || !sharedUnlessDetached.MatchString(field)) {
			changed = max(changed, field)
		}
	}
	return changed
}

// A fingerprint has one sum for each field of each type. It doesn't look into functions or interfaces.
type fingerprint struct {
	sums   map[string]uint64
	seen   map[uintptr]bool
	fields map[reflect.Type][]string
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprintOf(values []any) map[string]uint64 {
	f := fingerprint{map[string]uint64{}, map[uintptr]bool{}, map[reflect.Type][]string{}}
	for _, v := range values {
		f.hash(reflect.ValueOf(v))
	}
	return f.sums
}

func mixed(a, b uint64) uint64 { return maphash.Comparable(fingerprintSeed, [2]uint64{a, b}) }

func (f *fingerprint) hash(v reflect.Value) (h uint64) {
	switch kind := v.Kind(); {
	case v.CanInt():
		return uint64(v.Int())
	case v.CanUint():
		return v.Uint()
	case v.CanFloat():
		return math.Float64bits(v.Float())
	case kind == reflect.Struct:
		return f.hashFields(v)
	case v.IsZero():
		return 0
	case kind == reflect.String:
		return maphash.String(fingerprintSeed, v.String())
	case kind == reflect.Pointer:
		if !f.seen[v.Pointer()] && !notShared[v.Type().Elem().String()] {
			f.seen[v.Pointer()] = true
			f.hash(v.Elem())
		}
		return uint64(v.Pointer())
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			h += mixed(f.hash(key), f.hash(value))
		}
		return h
	case kind != reflect.Slice && kind != reflect.Array:
		return 1
	case v.Type().Elem().Kind() == reflect.Uint8 && v.CanAddr():
		return maphash.Bytes(fingerprintSeed, v.Bytes())
	}
	for i := range v.Len() {
		h = mixed(h, f.hash(v.Index(i)))
	}
	return h
}

func (f *fingerprint) hashFields(v reflect.Value) (h uint64) {
	t := v.Type()
	if f.fields[t] == nil {
		for field := range t.Fields() {
			f.fields[t] = append(f.fields[t], t.String()+"."+field.Name)
		}
	}
	for i, name := range f.fields[t] {
		if !notShared[name] {
			field := f.hash(v.Field(i))
			f.sums[name] += mixed(0, field)
			h = mixed(h, field)
		}
	}
	return h
}
