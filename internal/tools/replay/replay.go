// Package replay plays scenarios against a running cluster, as its players would, and judges what they saw.
//
// A run seeds its groups, plays timed calls in an open loop while faults come and go, reads every group that it
// touched once more, and checks the history. Players use only the client package. The fault plan and the city's
// geometry serve to delay their messages and to explain their misses, never to guide them.
package replay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/api/turnstile"
	"tagalong/internal/tools/check"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/outage"
	"tagalong/internal/tools/replay/report"
)

// The streams of random numbers that a seed gives.
const (
	faultStream = 1 + iota
	radioStream
	workStream
	moveStream
	streams
)

// run is one generator's playing of a scenario.
type run struct {
	Config
	ctx      context.Context
	id       string
	cluster  *local.Cluster
	tls      *tls.Config
	city     *city.City
	net      *network
	parts    []int // by edge: the part that plays those who are there; nil if each plays every N-th
	home     int   // the node through which it talks to the other parts
	padding  padding
	pool     *client.Pool    // the game server's sockets, which phones share
	auditors *client.Pool    // with the admin token, for calls that are no player's
	admins   []*client.Admin // by node
	work     workload
	game     *lanternfield // nil in other workloads
	plan     outage.Plan

	recorder      *recorder
	ledger        *ledger
	phones        []*phone
	quitting      sync.WaitGroup // apps
	sessions      atomic.Uint64
	untimed       atomic.Int64 // calls made
	hasCredential bool
	wrongOnce     sync.Once // one wrong answer of a studio's function fails the run

	nodeAt                     map[string]int // by the address that clients dial
	dialer                     *dialer        // of the game server's sockets
	files, filesRefused, dials atomic.Int64   // of all dialers

	metronome  *metronome
	handshakes *turnstile.Turnstile // of phones
	start      time.Time
	lanes      []*lane
}

// Run plays a scenario. An error means that it could not be played to its end; a broken promise is in the report.
func Run(ctx context.Context, cluster *local.Cluster, cfg Config) (*report.Report, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if cfg.History == "" {
		scratch, err := os.MkdirTemp("", "tagalong-replay-")
		if err != nil {
			return nil, err
		}
		defer func() { _ = os.RemoveAll(scratch) }()
		cfg.History = filepath.Join(scratch, "history.zst")
	}
	playing, stop := context.WithCancel(ctx)
	defer stop()
	r, err := newRun(playing, cluster, cfg)
	if err != nil {
		return nil, err
	}
	if err = r.perform(); err != nil && r.start.IsZero() {
		r.callOff(err)
	}
	stop()
	err = errors.Join(err, r.close())
	if r.Part.Of > 1 && r.lanes[0].air.Load() != nil { // the other parts can't be checked without what this one did
		if err != nil {
			r.ledger.problem("part %d ended early: %v", r.Part.Index+1, err)
		}
		return report.New(r.ledger.tally, nil), nil
	}
	if errors.Is(err, errGivenUp) { // what it saw until then says why
		r.ledger.problem("%v", err)
	} else if err != nil {
		return nil, err
	}
	r.Progress("checking the history")
	return judge(ctx, r.ledger.tally, []string{r.History})
}

// Merge adds up the parts of a run, and checks their histories together.
func Merge(ctx context.Context, reports, histories []string) (*report.Report, error) {
	return merge(ctx, reports, histories, func(*report.Tally) {})
}

func merge(ctx context.Context, reports, histories []string, amend func(*report.Tally)) (*report.Report, error) {
	if len(reports) == 0 || len(reports) > len(histories) {
		return nil, fmt.Errorf("each part has a report and a history, but there are %d reports and %d histories", len(reports), len(histories))
	}
	tally, err := report.Merge(len(reports), func(i int) (*report.Tally, error) { return report.LoadPart(reports[i]) })
	if err != nil {
		return nil, err
	}
	amend(tally)
	return judge(ctx, tally, histories)
}

func judge(ctx context.Context, tally *report.Tally, histories []string) (*report.Report, error) {
	verdict, err := check.Files(ctx, histories, check.Options{Killed: len(tally.Drafts)})
	if err != nil {
		return nil, fmt.Errorf("check the history: %w", err)
	}
	return report.New(tally, &verdict), nil
}

func newRun(ctx context.Context, cluster *local.Cluster, cfg Config) (*run, error) {
	s, err := findScenario(cfg.Scenario)
	if err != nil {
		return nil, err
	}
	if s.faults != nil && cluster.Nodes[0].Supervisor == "" {
		return nil, fmt.Errorf("%s injects faults, which only a cluster started by `tagalong up` takes: give its --dir", s.name)
	}
	commuters, err := cfg.complete(s, cluster.City)
	if err != nil {
		return nil, err
	}
	r := &run{Config: cfg, ctx: ctx, cluster: cluster, tls: cluster.TLS(), city: cluster.City, net: newNetwork(cluster.City), padding: newPadding(cfg.GroupBytes)}
	// Each run has groups of its own, so a cluster can be played again.
	if r.id = strconv.FormatInt(time.Now().UnixMilli(), 36); !cfg.Start.IsZero() {
		r.id = strconv.FormatInt(cfg.Start.UnixMilli(), 36)
	}
	r.id = cmp.Or(cfg.Name, r.id)
	r.addLane()
	r.auditors = client.NewPool(r.openAdmins())
	if err := r.findCells(); err != nil {
		return nil, err
	}
	if s.cast == nil {
		if r.game, err = newLanternfield(r, s.movement, commuters); err != nil {
			return nil, err
		}
	}
	if r.recorder, err = newRecorder(r); err != nil {
		return nil, err
	}
	if err := r.connect(); err != nil {
		r.callOff(err)
		return nil, errors.Join(err, r.close())
	}
	if r.game != nil {
		r.work, r.recorder.except = r.game, r.game.notable()
	} else {
		r.work = s.cast(r)
	}
	if s.twist != nil {
		r.work = s.twist(r)
	}
	if s.faults != nil {
		r.plan = s.faults(r, rand.New(rand.NewPCG(cfg.Seed, faultStream<<32)))
	}
	r.ledger = newLedger(r, r.game)
	return r, nil
}

func (r *run) openAdmins() (access client.Config) {
	access = client.Config{Token: r.cluster.Token, HTTP: r.HTTP, TLS: r.cluster.TLS()}
	for _, node := range r.cluster.Nodes {
		r.admins = append(r.admins, client.NewAdmin(node.URL, access))
	}
	return access
}

func (r *run) closeAdmins() {
	for _, admin := range r.admins {
		admin.Close()
	}
}

func (r *run) connect() (err error) {
	if r.metronome, err = newMetronome(r.Radio); err != nil {
		return err
	}
	if r.Part.Of > 1 && r.Start.IsZero() {
		if err := r.awaitCluster(); err != nil {
			return err
		}
	}
	if err := r.learnEntries(); err != nil {
		return err
	}
	token, err := r.serverToken()
	r.handshakes = turnstile.New(1)
	r.nodeAt, r.dialer = addresses(r.cluster), r.serversDialer()
	r.pool = client.NewPool(r.access(cmp.Or(token, r.cluster.Token), r.dialer))
	return err
}

// hangUp ends the phones' calls and sockets.
func (r *run) hangUp() {
	if r.pool != nil {
		r.pool.Close()
	}
	for _, p := range r.phones {
		if app := p.app.Load(); app != nil && app.pool != nil {
			app.pool.Close()
		}
	}
}

func (r *run) close() error {
	r.hangUp()
	if r.metronome != nil {
		r.metronome.stop()
	}
	r.auditors.Close()
	r.removeCredential()
	r.closeAdmins()
	return r.recorder.close()
}

// random gives one of this part's streams.
func (r *run) random(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, stream<<32|uint64(r.Part.Index)))
}

func (r *run) leads() bool { return r.Part.Index == 0 }

func (r *run) perform() error {
	noteStage := r.beginStage(report.Preparing)
	if r.Functions != "" {
		if err := r.deployStudio(); err != nil {
			return err
		}
	}
	if err := r.recordFunctions(); err != nil {
		return err
	}
	if p, ok := r.work.(preparer); ok {
		if err := p.prepare(); err != nil {
			return err
		}
	}
	setup := r.work.setup()
	noteStage()
	noteStage = r.beginStage(report.Seeding)
	for _, stage := range setup {
		if err := r.seed(stage); err != nil {
			return err
		}
	}
	noteStage()
	if r.game != nil && (r.game.world.Movement == game.Daily || r.game.raids != nil) {
		r.night()
	}
	unquiet := r.keepQuiet()
	if err := r.chooseStart(); err != nil {
		unquiet()
		return err
	}
	defer r.watchDeploys()()
	following, stop := context.WithCancel(r.ctx)
	defer stop()
	defer r.followMinutes()()
	finish := r.followStrength(following)
	err := r.playTimed()
	if unquiet(); err == nil {
		noteStage = r.beginStage(report.Reading)
		err = r.readFinally()
		noteStage()
	}
	if err != nil {
		stop()
	}
	if finish(); err != nil {
		return err
	}
	if c, ok := r.work.(concluder); ok {
		c.conclude()
	}
	return nil
}

// lead is the pause between seeding and the start of the clock.
const lead = 2 * time.Second

func (r *run) playTimed() error {
	if !r.waitUntil(-lead / 2) {
		return r.ctx.Err()
	}
	r.openLanes()
	outer := r.ctx
	playing, cancel := context.WithCancelCause(outer)
	r.ctx = playing
	defer func() { cancel(nil); r.ctx = outer }()
	var tasks sync.WaitGroup
	launch := func(task func() error) {
		tasks.Go(func() {
			if err := task(); err != nil {
				cancel(err)
			}
		})
	}
	var faults []outage.Outage
	var watch *watch
	if r.leads() {
		launch(func() error { watch = r.newWatch(); return watch.follow() })
		launch(func() (err error) { faults, err = r.injectFaults(); return err })
	}
	cpu, dials, counted := processCPU(), r.dials.Load(), r.ledger.keep()
	go r.followSyncs(playing)
	notePlay := r.beginStage(report.Playing)
	launch(r.forceMoves)
	launch(r.giveUpIfBad)
	launch(func() error { return r.saveDrafts(notePlay) })
	defer context.AfterFunc(playing, r.hangUp)() // at once, however far the lanes are behind
	r.work.play()
	if r.playUntil(r.Duration) {
		r.Progress("waiting for the last answers")
	}
	r.eachLane((*lane).finish)
	r.quitting.Wait()
	counted()
	notePlay()
	tasks.Wait()
	if r.leads() && outer.Err() == nil {
		r.ctx = outer
		r.ledger.tally.Cluster = watch.finish()
	}
	r.ledger.tally.GeneratorCPU = processCPU() - cpu
	r.ledger.update(func(t *report.Tally) { r.recorder.sendings.flushTimes(t.Timing("flushes of the history")) })
	r.noteFaults(faults)
	r.ledger.update(func(t *report.Tally) { t.Events["connections opened"] = r.dials.Load() - dials })
	if refused := r.filesRefused.Load(); refused > 0 {
		r.ledger.update(func(t *report.Tally) { t.Events[report.NoFileToSpare] = refused })
	}
	return context.Cause(playing)
}

// injectFaults carries out the plan. A run in parts goes on if a machine takes no orders, and says how many it missed.
func (r *run) injectFaults() ([]outage.Outage, error) {
	injector := outage.Injector{Cluster: r.cluster, Repaired: r.repaired}
	if r.followsStrength() && len(r.plan) > 0 && r.ledger.blame.players != nil {
		couriers := local.NewCouriers(r.cluster)
		injector.Cluster = couriers
		defer func() {
			if lost := couriers.Close(); lost > 0 {
				r.ledger.update(func(t *report.Tally) { t.Events["orders for faults not carried out"] = lost })
			}
		}()
	}
	return injector.Run(r.ctx, r.plan, r.start)
}

func (r *run) losesDisks() bool {
	return r.OutsideFaults || slices.ContainsFunc(r.plan, func(o outage.Outage) bool { return o.Kind == outage.Wipe })
}

func (r *run) noteFaults(faults []outage.Outage) {
	for _, o := range faults {
		fault := report.Fault{Kind: string(o.Kind), Nodes: o.Victims(), From: o.From.Seconds(), Until: o.Until.Seconds()}
		r.ledger.tally.Faults = append(r.ledger.tally.Faults, fault)
		if o.Kind == outage.Wipe {
			at := func(d time.Duration) history.Time { return r.recorder.clock.At(r.start.Add(d)) }
			r.recorder.out.DiskLoss(history.DiskLoss{Node: o.Nodes[0], Start: at(o.From), End: at(o.Until)})
		}
	}
}

// waitUntil sleeps until a time from the start of the clock. It is false if the run has been cancelled.
func (r *run) waitUntil(at time.Duration) bool {
	const longestNap = 100 * time.Millisecond
	for r.ctx.Err() == nil {
		left := at - time.Since(r.start)
		if left <= 0 {
			return true
		}
		time.Sleep(min(left, longestNap))
	}
	return false
}
