package replay

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"

	"tagalong/internal/tools/local"
	"tagalong/internal/tools/replay/game"
)

// AllSockets, as Config.OwnSockets, is every player, or as many as the limit on open files allows a Split or a part.
const AllSockets = -1

// The process's open files are shared out, so that phones can't take those of the game's server, nor either of them the run's own.
const (
	filesPerPhone = 4   // an entry and a standby; in an outage a third, and a probe
	serversFiles  = 256 // and all that the phones leave
	runsFiles     = 256 // for its history, and to order faults
	filesPerNode  = 4   // more for each of those two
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
