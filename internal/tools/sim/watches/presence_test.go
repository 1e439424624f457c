package watches

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

type times map[string][]time.Duration

func (t times) print() {
	for _, kind := range slices.Sorted(maps.Keys(t)) {
		took := slices.Sorted(slices.Values(t[kind]))
		late, _ := slices.BinarySearch(took, 30*ms+1)
		at := func(share float64) float64 { return took[int(share*float64(len(took)-1))].Seconds() * 1000 }
		fmt.Printf("  %-22s %7d calls  on time %7.3f%%  p50 %5.1f  p99 %5.1f ms\n", kind, len(took), 100*float64(late)/float64(len(took)), at(0.5), at(0.99))
	}
}

type walker struct {
	tile, shownIn, cell int32
	sessions            map[int32]string
}

func tileGroup(tile int32) call.Group { return stage.Named("presence", "tile"+strconv.Itoa(int(tile))) }

// presenceCall sends a call as a client does: to the cell's entry, and again to the standby when that is out.
func presenceCall(d *stage.District, c *stage.Cell, req call.Request, then func(call.Reply, time.Duration)) {
	serial, began := d.Unique(), d.Now
	if req.Method != "nearby" {
		req.ID, req.FreshID = d.TimedID(0), true
	}
	var entry *sim.Machine
	c.Waiting[serial] = func() {
		if entry == d.Entry(c, 99) {
			return
		}
		req.FreshID = req.FreshID && entry == nil
		entry = d.Entry(c, 99)
		tried, req := entry, req
		way := (stage.RestOfRadio + d.City.RoundTrip(c.Edge.Profile, entry.Profile)) / 2
		d.After(way, func() {
			d.Send(tried, req, func(reply call.Reply) {
				d.After(way, func() {
					if c.Waiting[serial] != nil && (reply.Err == nil || tried == entry) {
						delete(c.Waiting, serial)
						took := d.Now - began
						if reply.Err != nil {
							took = time.Hour
						}
						then(reply, took)
					}
				})
			})
		})
	}
	c.Waiting[serial]()
}

// BenchmarkPresence plays the game's presence calls, at Lanternfield's load for each edge, with one edge out for half of the time.
func BenchmarkPresence(b *testing.B) {
	const warm, length = 10 * time.Second, 40 * time.Second
	for _, name := range []string{"far-18-dense", "far-18-dense-2ms", "far-18"} {
		b.Run(name, func(b *testing.B) {
			all, calls, sum := times{}, 0, stage.Work{}
			for seed := range uint64(2) {
				d := stage.NewDistrict(name, 1+seed)
				if failure := d.Try(func() {
					d.Settle(0)
					edges := len(d.Edges)
					w, err := game.NewWorld(game.Config{Seed: 1 + seed, Players: 3333 * edges, Rate: 500 * float64(edges), Duration: warm + length, Commuters: 0.05, Speedup: 3}, d.City)
					if err != nil {
						b.Fatal(err)
					}
					cellOf := func(n int32) *stage.Cell { return d.CellOf(d.ByName[d.City.Nodes[n].Name]) }
					tokens := map[int32]string{}
					for tile := range int32(w.Tiles) {
						presenceCall(d, cellOf(int32(w.TileCell(int(tile)))), call.Request{Group: tileGroup(tile), Method: "nearby", Argument: []byte(`{"limit":1}`)},
							func(r call.Reply, _ time.Duration) { tokens[tile] = r.Session })
						d.Pass(ms)
					}
					d.Pass(3 * time.Second)
					numbers, walkers := make([]int, w.Players), make([]walker, w.Players)
					for i := range walkers {
						fix := w.Locate(i, 0)
						numbers[i], walkers[i] = i, walker{fix.Tile, fix.Tile, fix.Cell, map[int32]string{}}
					}
					approach := func(p *walker) {
						if entry := d.Entry(cellOf(p.cell), 99); entry.Process != nil {
							proc, group, token := entry.Process, tileGroup(p.tile), cmp.Or(p.sessions[p.tile], tokens[p.tile])
							proc.Post(func() { proc.Node.Approach(group, token, call.Caller{}) })
						}
					}
					for i := range walkers {
						if approach(&walkers[i]); i%20 == 0 {
							d.Pass(ms)
						}
					}
					start := d.Now
					for shift := range int((warm + length) / (100 * ms)) {
						d.After(time.Duration(shift)*100*ms, func() {
							for i := shift % 10; i < len(walkers); i += 10 {
								if p, fix := &walkers[i], w.Locate(i, d.Now-start); fix.Tile != p.tile || fix.Cell != p.cell {
									p.tile, p.cell = fix.Tile, fix.Cell
									approach(p)
								}
							}
						})
					}
					for i, at := range d.Hosts.Perm(edges)[:4] {
						c := d.Cells[at]
						d.After(warm+time.Duration(i)*10*time.Second+time.Duration(d.Hosts.IntN(100_000))*time.Microsecond, func() {
							var back func()
							if i%2 == 0 {
								back = stage.CutOff(d.Town, c.Edge)
							} else {
								back = c.Edge.Pause()
							}
							c.OutSince = d.Now
							d.After(5*time.Second, func() { back(); c.OutSince = 0 })
						})
					}
					var before stage.Work
					for a := range w.Traffic(numbers).Arrivals(rand.New(rand.NewPCG(seed, 9)), w.Rate, 0, warm+length) {
						if a.Action != game.UpdatePresence && a.Action != game.ReadPresence {
							continue
						}
						if d.Pass(start + a.At - d.Now); a.At >= warm && before == (stage.Work{}) {
							before = stage.WorkDone(d.World)
						}
						p := &walkers[a.Player]
						c := cellOf(p.cell)
						send := func(tile int32, method, kind string) {
							if c.OutSince != 0 {
								kind += ", cell out"
							}
							req := call.Request{Group: tileGroup(tile), Method: method, Session: cmp.Or(p.sessions[tile], tokens[tile]), Argument: fmt.Appendf(nil, `{"player":"p%d","limit":10}`, a.Player)}
							presenceCall(d, c, req, func(r call.Reply, took time.Duration) {
								if p.sessions[tile] = cmp.Or(r.Session, p.sessions[tile]); a.At >= warm {
									all[kind], all["all"] = append(all[kind], took), append(all["all"], took)
									if calls++; r.Saved == call.SavedLocal {
										all["saved: local"] = append(all["saved: local"], took)
									}
									if r.Err != nil {
										all["error "+string(r.Err.Code)] = append(all["error "+string(r.Err.Code)], took)
									}
								}
							})
						}
						if a.Action == game.ReadPresence {
							send(p.tile, "nearby", "read")
							continue
						}
						if send(p.tile, "update", "write"); p.tile != p.shownIn {
							send(p.shownIn, "leave", "leave")
							p.shownIn = p.tile
						}
					}
					sum = stage.WorkDone(d.World).Minus(before).Minus(stage.Work{}.Minus(sum))
					d.Pass(6 * time.Second)
				}); failure != "" {
					b.Error(failure)
				}
			}
			fmt.Printf("%s: a call takes %.2f messages, %.2f frames, %.2f syncs\n", name, float64(sum.Messages)/float64(calls), float64(sum.Frames)/float64(calls), float64(sum.Syncs)/float64(calls))
			all.print()
		})
	}
}

// BenchmarkWideGroup has one causal group written and read from every edge of one metro, or of three.
func BenchmarkWideGroup(b *testing.B) {
	for _, name := range []string{"far-32", "far-36"} {
		b.Run(name, func(b *testing.B) {
			d, all := stage.NewDistrict(name, 1), times{}
			if failure := d.Try(func() {
				d.Settle(0)
				sessions, start := map[*stage.Cell]string{}, d.Now
				for d.Now < start+150*time.Second {
					c, method, began := sim.Pick(d.Callers, d.Cells...), sim.Pick(d.Callers, "update", "nearby"), d.Now
					req := call.Request{Group: tileGroup(0), Method: method, Session: sessions[c], Argument: fmt.Appendf(nil, `{"player":%q,"limit":10}`, c.Edge.Name)}
					presenceCall(d, c, req, func(r call.Reply, took time.Duration) {
						if sessions[c] = cmp.Or(r.Session, sessions[c]); began > start+90*time.Second {
							all[method] = append(all[method], took)
						}
					})
					d.Pass(time.Duration(d.Callers.ExpFloat64() * float64(20*ms)))
				}
			}); failure != "" {
				b.Error(failure)
			}
			fmt.Println(name)
			all.print()
		})
	}
}

// BenchmarkTileGeometry weighs each player by its calls, and gives its round trip to the edge that has most of its neighbourhood's calls.
func BenchmarkTileGeometry(b *testing.B) {
	c, _ := city.Load("far-lanternfield")
	w, err := game.NewWorld(game.Config{Seed: 1, Players: 4_000_000, Rate: 600_000, Duration: 10 * time.Minute, Commuters: 0.05, Speedup: 3}, c)
	if err != nil {
		b.Fatal(err)
	}
	load := make([]map[int32]float64, w.Tiles)
	for i := range w.Players {
		fix := w.Locate(i, 5*time.Minute)
		if load[fix.Tile] == nil {
			load[fix.Tile] = map[int32]float64{}
		}
		load[fix.Tile][fix.Cell] += w.Share(i)
	}
	shares, total, worst, sites, used := map[string]float64{}, 0.0, time.Duration(0), 0, 0
	for _, cells := range load {
		if len(cells) == 0 {
			continue
		}
		used, sites = used+1, sites+len(cells)
		owner := c.Nodes[slices.MaxFunc(slices.Sorted(maps.Keys(cells)), func(a, b int32) int { return cmp.Compare(cells[a], cells[b]) })]
		for n, share := range cells {
			kind, entry := "another domain", c.Nodes[n]
			if entry.Name == owner.Name {
				kind = "the owner"
			} else if entry.Domain == owner.Domain {
				kind = "its domain"
			}
			shares[kind], total, worst = shares[kind]+share, total+share, max(worst, c.RoundTrip(entry, owner))
		}
	}
	for kind, share := range shares {
		fmt.Printf("%s: %.1f%%\n", kind, 100*share/total)
	}
	fmt.Printf("%d neighbourhoods, %.2f sites each; the longest round trip is %v (%d edges)\n", used, float64(sites)/float64(used), worst, len(c.OfKind(member.Edge)))
}
