package replay

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tagalong/internal/tools/local"
	"tagalong/internal/tools/replay/game"
)

// AllSockets, as Config.OwnSockets, is every player, or as many as the limit on open files allows the generator and the nodes.
const AllSockets = -1

// The process's open files are shared out, so that phones can't take those of the game's server, nor either of them the run's own.
const (
	filesPerPhone = 4   // an entry, a standby and a lookout; in an outage a probe
	serversFiles  = 256 // and all that the phones leave
	runsFiles     = 256 // for its history, and to order faults
	filesPerNode  = 4   // more for each of those two

	nodesFilesForPhones = 0.66 // a node gives clients about 72% of its own
)

func fileLimit() int64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	return int64(min(limit.Cur, 1<<30))
}

func filesForSockets(nodes int) int64 {
	limit := fileLimit()
	return max(limit-int64(runsFiles+filesPerNode*nodes), limit/2)
}

func keptForServer(nodes int) int64 { return int64(serversFiles + filesPerNode*nodes) }

func (r *run) serversDialer() *dialer {
	return &dialer{run: r, mostFiles: filesForSockets(len(r.net.nodes))}
}

func (r *run) phonesDialer() *dialer {
	return &dialer{run: r, mostFiles: r.dialer.mostFiles - keptForServer(len(r.net.nodes))}
}

// roomForSockets says how many phones of one process can have their own.
func roomForSockets(nodes int) int {
	return int(max(filesForSockets(nodes)-keptForServer(nodes), 0) / filesPerPhone)
}

// roomAtNodes says how many players can have their own sockets before the busiest node has no file for one, and refuses it.
func roomAtNodes(ctx context.Context, cluster *local.Cluster, cfg Config, movement game.Movement, commuters float64) (int, error) {
	r := &run{Config: cfg, ctx: ctx, cluster: cluster, city: cluster.City, net: newNetwork(cluster.City)}
	r.openAdmins()
	defer r.closeAdmins()
	world, err := r.newWorld(movement, commuters)
	if err = cmp.Or(err, r.learnEntries()); err != nil {
		return 0, err
	}
	sockets, room := make([]int, len(cluster.Nodes)), cfg.Players
	for player := range world.Players {
		for _, entry := range r.net.entries[world.Locate(player, cfg.Duration).Cell] {
			sockets[r.net.index[entry.Name]]++
		}
	}
	for i, node := range cluster.Nodes {
		if process, err := procfs.NewProc(node.PID); err == nil && sockets[i] > 0 { // or it is not ours to know
			if limits, err := process.Limits(); err == nil {
				room = min(room, int(float64(limits.OpenFiles)*nodesFilesForPhones*float64(cfg.Players)/float64(sockets[i])))
			}
		}
	}
	return room, nil
}

func addresses(cluster *local.Cluster) map[string]int {
	nodes := map[string]int{}
	for i, node := range cluster.Nodes {
		if u, err := url.Parse(node.URL); err == nil {
			port, _ := net.LookupPort("tcp", cmp.Or(u.Port(), u.Scheme))
			nodes[net.JoinHostPort(u.Hostname(), strconv.Itoa(port))] = i
		}
	}
	return nodes
}

// logIn gives the busiest players their own tokens, with which they will open their own sockets.
func (l *lanternfield) logIn() error {
	r, count := l.run, min(l.run.OwnSockets, len(l.players))
	if room := roomForSockets(len(r.net.nodes)); count == AllSockets {
		count = min(room, len(l.players))
	} else if count == 0 && l.world.Movement == game.Daily {
		count = min(room, len(l.players)/20)
	} else if count > room {
		return fmt.Errorf("the limit on open files leaves room for %d players with their own sockets, not %d: raise it, or play in more parts", room, count)
	}
	busiest := slices.SortedStableFunc(slices.Values(l.players), func(a, b *player) int {
		return cmp.Compare(l.world.AllCalls(b.number), l.world.AllCalls(a.number))
	})
	var logins errgroup.Group
	logins.SetLimit(windowPerEdge)
	for i, p := range busiest[:count] {
		logins.Go(func() error {
			minted, err := r.office().MintToken(r.ctx, playerID(p.number), 2*maxDuration)
			p.token = minted.Token
			return err
		})
		if i == 0 { // the first publishes the key that signs them all
			_ = logins.Wait() // and the last Wait gives its error too
		}
	}
	r.ledger.tally.OwnSockets = count
	l.ownSockets.Store(int64(count))
	if err := logins.Wait(); err != nil {
		return fmt.Errorf("mint the players' tokens: %w", err)
	}
	return nil
}
