package bench

import (
	"context"

	"tagalong/internal/call"
)

const minGroups = 50

func suites() []suite {
	many := func(r *rig) shape { return shape{call.Strict, r.Groups, 1, 0} }
	some := func(level call.Level) func(*rig) shape {
		return func(r *rig) shape { return shape{level, r.Groups / minGroups, 1, 0} }
	}
	sized := func(padding int) func(*rig) shape {
		return func(*rig) shape { return shape{call.Strict, 16, 1, padding} }
	}
	one := func(*rig) shape { return shape{call.Strict, 1, 1, 0} }
	wide := func(r *rig) shape { return shape{call.Strict, 1, r.Groups / 5, 0} }

	counter, levels := suite{name: "counter"}, suite{name: "level", edges: 3}
	counter.everyWay("skewed", load{skewed: true}, many)
	counter.everyWay("uniform", load{}, many)
	counter.everyWay("hot", load{}, one)
	counter.everyWay("at-500", load{skewed: true, rate: 500}, many)
	counter.everyWay("at-2000", load{skewed: true, rate: 2000}, many)
	for level := call.Strict; level <= call.Causal; level++ {
		levels.everyWay(level.String(), load{}, some(level))
	}
	socket, inGo := load{via: overSocket}, &studio{language: languages[0]}
	return []suite{
		counter,
		levels,
		{name: "edge", edges: 3, dedicated: true, cases: []benchCase{
			{"uniform", socket.on(many)}, {"skewed", load{via: overSocket, skewed: true}.on(many)}, {"hot", socket.on(one)},
			{"own-sockets", load{via: overOwnSockets}.on(many)}, {"go", inGo.on((*studio).peak)}, {"go-hot", inGo.on((*studio).hot)},
		}},
		{name: "crowd", edges: 3, dedicated: true, cases: []benchCase{{"neighbours", amongNeighbours}}},
		excessSuite(),
		{name: "size", cases: []benchCase{
			{"100B", socket.on(sized(100))}, {"8KB", socket.on(sized(8_000))}, {"1MB", socket.on(sized(1_000_000))},
			{"one-key", socket.on(one)}, {"many-keys", socket.on(wide)},
		}},
		{name: "change", edges: 3, cases: []benchCase{
			{"create", create}, {"move-100B", move(100)}, {"move-8KB", move(8_000)}, {"move-1MB", move(1_000_000)},
			{"deploy", deploy}, {"command", command},
		}},
		{name: "memory", memoryMiB: 128, cases: []benchCase{{"evicted", evicted}}},
		{name: "idle", cases: []benchCase{{"resident", resident}, {"restart", restart}}},
		feedSuite(),
		studioSuite("go", languages[0], 0),
		studioSuite("ts", languages[1], 0),
		studioSuite("small-go", languages[0], 128),
		studioSuite("small-ts", languages[1], 128),
	}
}

// everyWay adds a case for each interface.
func (s *suite) everyWay(name string, l load, groups func(*rig) shape) {
	add := func(way string, via adapter) {
		l.via = via
		s.cases = append(s.cases, benchCase{name + "/" + way, l.on(groups)})
	}
	add("http", overHTTP)
	add("socket", overSocket)
	add("client", overClient)
}

func (l load) on(groups func(*rig) shape) func(context.Context, *rig) ([]Figure, error) {
	return func(ctx context.Context, r *rig) ([]Figure, error) {
		c, err := r.counters(ctx, groups(r))
		if err != nil {
			return nil, err
		}
		return r.apply(ctx, l, c)
	}
}
