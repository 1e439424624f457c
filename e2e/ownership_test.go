package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

// askMove asks for a move that a fault may well prevent.
func askMove(c *localtest.Cluster, entry, group, to string) {
	c.Do(entry, "POST", "/v1/groups/"+group+"/move", `{"to":"`+to+`"}`, within(500)...)
}

func TestOwners(t *testing.T) {
	stories(t, up(t),
		story{"births race while regionals restart", racingBirths},
		story{"a paused owner never serves the past", pausedOwner},
		story{"a new owner knows the last write", readAfterHandover},
		story{"calls in flight across moves all count", backToBackMoves},
	)
}

func racingBirths(t *testing.T, c *localtest.Cluster) {
	for _, regional := range []string{"r1", "r2", "r3"} {
		var loads []*load
		for i := range 4 {
			loads = append(loads, startLoad(t, c, fmt.Sprint("kv/born-", regional, i), edges...))
		}
		c.Fault("kill", regional)
		loads = append(loads, startLoad(t, c, "kv/born-without-"+regional, edges...))
		c.Fault("start", regional)
		for _, l := range loads {
			l.finish(regional)
		}
	}
}

func pausedOwner(t *testing.T, c *localtest.Cluster) {
	const group = "kv/paused"
	c.Create("e1", group, "strict")
	for round := int64(1); round <= 3; round++ {
		c.Move(group, "e1")
		c.MustCall("e1", group, "count", countIt)
		c.Fault("pause", "e1")
		c.MustCall("e2", group, "add", addOne)
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				if r := c.Insist("e1", group, "count", countIt); r.Int("count") != round {
					t.Errorf("the old owner answered %v after add number %d", r, round)
				}
			})
		}
		c.Fault("resume", "e1")
		readers.Wait()
	}
}

func readAfterHandover(t *testing.T, c *localtest.Cluster) {
	const group = "kv/handed"
	nodes := c.Names()
	for i := range 40 {
		written := c.MustCall(nodes[i%len(nodes)], group, "add", addOne)
		owner, kill := written.Header.Get("Tagalong-Node"), i%10 == 9
		others := c.Names(owner)
		if kill {
			c.Fault("kill", owner)
		} else {
			c.Move(group, others[i%len(others)])
		}
		wantJSON(t, c.MustCall(others[(i+1)%len(others)], group, "count", countIt), fmt.Sprintf(`{"count":%d}`, i+1))
		if kill {
			c.Fault("start", owner)
			c.AwaitReady(owner)
		}
	}
}

func backToBackMoves(t *testing.T, c *localtest.Cluster) {
	const group = "kv/busy"
	l := startLoad(t, c, group, slices.Concat(edges, c.Names())...)
	l.awaitProgress()
	for range 3 {
		for _, to := range c.Names() {
			c.Move(group, to)
		}
	}
	l.finish("e1")
	if len(l.owners) < 7 {
		t.Errorf("the calls saw only these epochs: %v", l.owners)
	}
}

func TestMoves(t *testing.T) {
	stories(t, up(t),
		story{"a cut-off copy is fresh or refuses", cutOffCopy},
		story{"chained moves under faults", chainedMoves},
		story{"target cut off and owner killed", strandedMove},
		story{"a paused target doesn't stall the group", pausedTarget},
	)
}

func cutOffCopy(t *testing.T, c *localtest.Cluster) {
	const group, bound = "kv/bounded", 2 * time.Second
	c.Create("e1", group, "bounded")
	c.Move(group, "r1")
	awaitCopy(t, c, group, "e4")
	c.Fault("partition", "e4")
	defer c.Fault("heal")
	var acknowledged []time.Time
	for i := 0; ; i++ {
		c.MustCall("e1", group, "add", addOne)
		acknowledged = append(acknowledged, time.Now())
		c.Move(group, []string{"e1", "r2", "e2"}[i%3])
		for _, node := range []string{"e3", "e4"} {
			due, _ := slices.BinarySearchFunc(acknowledged, time.Now().Add(-bound), time.Time.Compare)
			r := c.Call(node, group, "count", countIt, within(200)...)
			if r.Status != 200 {
				wantUnavailable(t, r)
			} else if r.Int("count") < int64(due) {
				t.Fatalf("%s read %v, but %d adds were over 2 s old", node, r, due)
			}
			if node == "e4" && due > 0 {
				return
			}
		}
	}
}

func chainedMoves(t *testing.T, c *localtest.Cluster) {
	const group = "kv/chained"
	random := rand.New(rand.NewPCG(5, 5))
	l := startLoad(t, c, group, "e1", "e2", "r3")
	l.awaitProgress()
	for i, to := range slices.Concat(c.Names(), edges) {
		victim := c.Names()[random.IntN(len(c.Nodes))]
		var moves sync.WaitGroup
		moves.Go(func() { askMove(c, to, group, to) })
		if i%2 == 0 {
			c.Fault("partition", victim)
			askMove(c, victim, group, victim)
			c.Fault("heal")
		} else {
			restart(c, victim)
		}
		moves.Wait()
		c.Move(group, to)
		l.awaitProgress()
	}
	l.finish("e3")
}

func strandedMove(t *testing.T, c *localtest.Cluster) {
	for round := range 3 {
		group := fmt.Sprint("kv/stranded", round)
		c.Create("e1", group, "strict")
		c.Move(group, "e1")
		l := startLoad(t, c, group, "e3", "r1")
		l.awaitProgress()
		var move sync.WaitGroup
		move.Go(func() {
			time.Sleep(time.Duration(round) * 15 * time.Millisecond) // so that the cut falls at different steps of the move
			askMove(c, "e1", group, "e2")
		})
		c.Fault("partition", "e2")
		c.Fault("kill", "e1")
		c.Fault("heal")
		move.Wait()
		l.awaitProgress()
		l.finish("e2")
		c.Fault("start", "e1")
	}
}

func pausedTarget(t *testing.T, c *localtest.Cluster) {
	const group = "kv/heavy"
	fill(c, group, 16)
	c.Move(group, "e1")
	l := startLoad(t, c, group, "e1", "e2")
	c.Fault("pause", "e4")
	askMove(c, "e1", group, "e4")
	l.awaitProgress()
	if owner := c.Inspect("e1", group).Owner; owner == "e4" {
		t.Error("a paused node was made the owner")
	}
	c.Fault("resume", "e4")
	c.Move(group, "e4")
	l.finish("e3")
}

func TestPartitions(t *testing.T) {
	stories(t, up(t),
		story{"a majority gets past an owner that it half hears", asymmetricCuts},
		story{"writes that were not applied never appear", definiteFailures},
		story{"a herd of retries drains", retryingHerd},
	)
}

func asymmetricCuts(t *testing.T, c *localtest.Cluster) {
	const group = "kv/asymmetric"
	l := startLoad(t, c, group, "e2", "r2")
	l.awaitProgress()
	others := strings.Join(c.Names("e1"), ",")
	for _, cut := range [][]string{{"e1", others, "--one-way"}, {others, "e1", "--one-way"}, {"e1", "r1,r2,r3"}} {
		c.Move(group, "e1")
		c.Fault("cut", cut...)
		l.awaitProgress()
		c.Fault("heal")
	}
	l.finish("e1")
}

func definiteFailures(t *testing.T, c *localtest.Cluster) {
	for _, level := range levels {
		group := "kv/definite-" + level
		c.Create("e1", group, level)
		var mu sync.Mutex
		outcomes := map[string]localtest.Response{}
		for round, cut := range []string{"e1", "e1,e2", "r1,r2"} {
			c.Move(group, "e1")
			var writers sync.WaitGroup
			writers.Go(func() {
				inParallel(56, 14, func(i int) {
					key := fmt.Sprint(round, "-", i)
					r := c.Call(c.Nodes[i%len(c.Nodes)].Name, group, "put", `{"key":"`+key+`","value":"v"}`, within(150)...)
					mu.Lock()
					defer mu.Unlock()
					outcomes[key] = r
				})
			})
			c.Fault("partition", cut)
			writers.Wait()
			c.Fault("heal")
		}
		for _, node := range c.Names() {
			c.MustCall(node, group, "add", addOne) // behind whatever the node still holds
		}
		awaitCount(t, c, group, int64(len(c.Nodes)), "e3")
		values := decode[struct{ Values map[string]string }](t, c.MustCall("e3", group, "dump", `{}`).Body).Values
		for key, r := range outcomes {
			if r.Applied == "no" && values[key] != "" || r.Status == 200 && values[key] == "" {
				t.Errorf("%s holds %q at %s, whose write was answered %v", group, values[key], key, r)
			}
		}
	}
}

func retryingHerd(t *testing.T, c *localtest.Cluster) {
	const clients, groups = 300, 30
	bystander := startLoad(t, c, "kv/bystander", "e4")
	bystander.awaitProgress()
	keepOnRegionals(t, c, "kv/bystander")
	c.Fault("partition", "e1,e2,r1")
	var herd sync.WaitGroup
	for i := range clients {
		herd.Go(func() {
			if r := c.Insist(edges[i%2], fmt.Sprint("kv/herd", i%groups), "add", addOne, within(500)...); r.Status != 200 {
				t.Errorf("client %d: %v", i, r)
			}
		})
	}
	bystander.awaitProgress()
	c.Fault("heal")
	herd.Wait()
	bystander.finish("e1")
	for i := range groups {
		awaitCount(t, c, fmt.Sprint("kv/herd", i), clients/groups, "e3")
	}
}

func TestMovesLevelOff(t *testing.T) {
	t.Parallel()
	// Neither a regional nor one edge can serve both e1 and e4 in time.
	far := strings.NewReplacer("edge_to_regional = 10", "edge_to_regional = 20", "per_km = 0.25", "per_km = 1.5").Replace(localtest.SmallCity())
	c := localtest.Up(t, far)
	shared := startLoad(t, c, "kv/shared", "e1", "e4")
	for i := range 200 {
		c.MustCall(edges[i/5%2], "kv/pacing", "add", addOne)
	}
	shared.finish("e2")
	for _, group := range []string{"kv/pacing", "kv/shared"} {
		if info := c.Inspect("e1", group); info.Moves > 8 {
			t.Errorf("%s chases its callers: %+v", group, info)
		}
	}
}
