// Package sandbox runs functions, which are WebAssembly modules that it doesn't trust.
//
// A module is first built into an image: metered, compiled and initialized, in a child process. Every call then starts
// from the image's snapshot, sees only its invocation, and yields effects that the node applies or discards.
// Small calls run within the node's turn. Any other gives up early, and starts again on a worker.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/crew"
	"tagalong/internal/function"
)

// Config is what a Runner needs from its host.
type Config struct {
	// Post has a callback run in a later turn. It is never called from within one.
	Post func(func())
	// Fetch gives a module's bytes, if the cache lacks them. It is never called from within a turn, and may block.
	Fetch func(ctx context.Context, module string) ([]byte, error)
	// CacheDir holds compiled modules. The nodes of one machine should share it.
	CacheDir string
	// MemoryBytes is for the calls on workers. ModuleBytes is for the open modules.
	// Zero means 256 MiB.
	MemoryBytes, ModuleBytes int64
	// Workers is how many calls may compute beside the node at once. Zero means as many as it has cores for.
	Workers int
	// Crew, unless nil, runs calls that would fit a turn while it is Needed. The host must then call EndTurn.
	Crew *crew.Crew
	// RunCompiler, unless nil, runs each child process that compiles a module, and may first wait for room. It is never called from within a turn.
	RunCompiler func(ctx context.Context, child *exec.Cmd) error
	// Log, unless nil, is given what guests log. It is called within a turn.
	Log func(LogLine)
}

// LogLine is one line that a guest logged or printed.
type LogLine struct {
	Time   time.Time
	Group  call.Group
	Method string
	Text   string
	// Those of its run.
	Caller  call.Caller
	ID      function.RequestID
	Version uint64
	Staged  bool
}

// Runner implements function.Runner. Like the node, it is used only within turns, but those of the hub and the lanes may use it at once.
type Runner struct {
	lanes sync.Mutex // not held while a guest runs, or a caller's callback
	due   []func()   // such callbacks

	cfg        Config
	deployed   map[string]function.Deployment
	metAt      map[string]uint64 // the first version of each function that was current
	modules    map[string]*module
	superseded map[string]bool // modules that only versions out of use have
	uses       uint64
	closed     chan struct{} // once every module that has been put out is gone
	crowded    bool          // the open modules pass their budget, and all are running
	methods    map[methodName]*method
	forecast   forecast
	medium     ration
	aside      aside

	// These are shared with other goroutines.
	queue         queue
	shelf         shelf
	opens, builds gate
	ctx           context.Context
	cancel        context.CancelFunc
	background    sync.WaitGroup
}

var _ function.Runner = (*Runner)(nil)

// New makes a Runner with no module loaded.
func New(cfg Config) (*Runner, error) {
	if cfg.Post == nil || cfg.Fetch == nil || cfg.CacheDir == "" {
		return nil, errors.New("a sandbox needs Post, Fetch and CacheDir")
	}
	if err := os.MkdirAll(cfg.CacheDir, 0o700); err != nil {
		return nil, err
	}
	cfg.MemoryBytes, cfg.ModuleBytes = cmp.Or(cfg.MemoryBytes, 256<<20), cmp.Or(cfg.ModuleBytes, 256<<20)
	var takeLastCore bool
	if cfg.Workers == 0 {
		cfg.Workers, takeLastCore = usualWorkers()
	}
	r := &Runner{
		cfg:        cfg,
		deployed:   map[string]function.Deployment{},
		metAt:      map[string]uint64{},
		modules:    map[string]*module{},
		superseded: map[string]bool{},
		methods:    map[methodName]*method{},
		forecast:   forecast{seed: maphash.MakeSeed()},
		queue:      queue{room: max(int(cfg.MemoryBytes*3/4), 2*usualMemoryBytes), workers: cfg.Workers, takesLastCore: takeLastCore},
		shelf:      shelf{spares: spares{room: int(cfg.MemoryBytes / 4)}, secret: function.NewSecret(), engines: map[string]*sharedEngine{}},
		opens:      gate{free: min(cfg.Workers, max(1, int(cfg.ModuleBytes/(4*usualOpenBytes))))}, // each is a module beyond the budget
		closed:     make(chan struct{}),
		builds:     gate{free: buildsAtOnce(cfg)},
	}
	close(r.closed)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r, nil
}

// Close stops all calls and frees all modules. It must follow the last turn.
func (r *Runner) Close() {
	r.cancel()
	r.background.Wait()
	for _, m := range r.modules {
		if m.opened != nil {
			m.opened.close()
		}
		_ = m.pinned.Close()
	}
	clear(r.modules)
}

// Try runs a call within the turn, unless it is expected to be too heavy for that, or proves so.
func (r *Runner) Try(inv *function.Invocation) (function.Outcome, bool) {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	module := r.use(inv.Code.Module)
	if module == nil {
		return function.Outcome{}, false
	}
	m, start := r.method(inv), monotonic()
	if r.setsAside(inv, m, start) {
		return function.Outcome{}, false
	}
	bearable, fuel, limit := medium, int64(tryFuel), tryTime
	if r.medium.spent(start) {
		bearable, fuel, limit = light, lightFuel, lightTime
	}
	if r.forecast.expect(m, inv.Group.Name) > bearable || m.barred(start) {
		return function.Outcome{}, false
	}
	clock, began := monotonic, start
	if m.overruns.debt(start) > 0 {
		// A suspect is timed by the work that it does. That takes system calls, but on a busy machine
		// the wall clock would send quick methods to the workers, which makes the machine busier still.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		clock, began = threadTime, threadTime()
	}
	done := r.tryUnlocked(module.image, inv, fuel)
	took := clock() - began
	if m.CPU += took; took > limit {
		m.overran(start, took)
	}
	if done.outgrown || done.fuel > lightFuel || took > lightTime {
		r.medium.spend(start, mediumPrice(took))
	}
	if done.outgrown {
		m.Restarts++
		return function.Outcome{}, false
	}
	r.queue.lightCalls.note(start)
	r.conclude(m, inv, done, took)
	return done.Outcome, true
}

func (r *Runner) tryUnlocked(im *image, inv *function.Invocation, fuel int64) report {
	r.lanes.Unlock()
	defer r.lanes.Lock()
	return im.try(inv, fuel)
}

// conclude learns from a run that has an outcome.
func (r *Runner) conclude(m *method, inv *function.Invocation, done report, took time.Duration) {
	m.Runs++
	m.outcomes.note(inv, &done.Outcome)
	m.noteTime(took)
	m.Fuel, m.MostScanned = m.Fuel+uint64(done.fuel), max(m.MostScanned, uint64(done.scanned))
	r.forecast.note(m, inv.Group.Name, weigh(done, took))
	r.log(inv, done)
}

// Run queues a call for a worker.
func (r *Runner) Run(inv *function.Invocation, done func(function.Outcome)) {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	r.run(inv, onceUnlocked(r, done))
}

// onceUnlocked wraps a caller's callback, for use within post.
func onceUnlocked[T any](r *Runner, done func(T)) func(T) {
	return func(value T) { r.due = append(r.due, func() { done(value) }) }
}

func (r *Runner) run(inv *function.Invocation, done func(function.Outcome)) {
	if inv.Aside > 0 {
		r.runAside(inv, done)
		return
	}
	j := &job{inv: new(*inv), done: done, room: usualMemoryBytes, queued: monotonic()}
	if r.forecast.expect(r.method(inv), inv.Group.Name) == dear {
		j.dear, j.left = true, dearTime
	}
	if r.use(inv.Code.Module) == nil {
		r.load(inv.Code.Module, func(error) { r.enqueue(j) }) // so that it holds no memory meanwhile; start deals with a failure
	} else {
		r.enqueue(j)
	}
}

func (r *Runner) enqueue(j *job) {
	if !r.queue.add(j) {
		r.later(func() { j.done(r.refuse(j)) })
	}
	r.dispatch()
}

func (r *Runner) refuse(j *job) function.Outcome {
	r.method(j.inv).Refused++
	return failed(call.Overloaded, "too many long calls of %q are waiting on this node", j.inv.Group.Function).Outcome
}

func (r *Runner) dispatch() {
	for j := r.queue.next(); j != nil; j = r.queue.next() {
		if j.overdue() {
			r.later(func() { r.finish(j, r.refuse(j)) })
		} else if err := r.queue.excess(j); err != nil {
			r.method(j.inv).Refused++
			r.later(func() { r.finish(j, function.Outcome{Err: err}) })
		} else {
			r.start(j)
		}
	}
}

func (r *Runner) start(j *job) {
	module := r.use(j.inv.Code.Module)
	if module == nil {
		r.load(j.inv.Code.Module, func(err error) {
			if err != nil {
				r.finish(j, failed(call.Overloaded, "the function can't be loaded on this node: %v", err).Outcome)
			} else {
				r.start(j)
			}
		})
		return
	}
	module.running++
	im := module.image
	r.background.Go(func() {
		s := r.queue.begin(r.ctx, j)
		done := im.work(j.inv, s)
		s.end()
		r.post(func() {
			if module.running--; module.retired || r.crowded {
				r.trim()
			}
			r.worked(j, done, s.worked)
		})
	})
}

// worked ends an attempt on a worker.
func (r *Runner) worked(j *job, done report, took time.Duration) {
	m := r.method(j.inv)
	if m.CPU += took; done.outgrown {
		m.Restarts++
		r.queue.again(j)
		r.dispatch()
		return
	}
	m.Queued++
	m.Wait += monotonic() - j.queued - took
	r.conclude(m, j.inv, done, took)
	r.finish(j, done.Outcome)
}

func (r *Runner) finish(j *job, outcome function.Outcome) {
	r.queue.release(j)
	r.dispatch()
	j.done(outcome)
}

// later is post for use within a turn.
func (r *Runner) later(callback func()) { r.background.Go(func() { r.post(callback) }) }

func (r *Runner) post(callback func()) {
	if r.ctx.Err() != nil {
		return
	}
	r.cfg.Post(func() {
		r.lanes.Lock()
		callback()
		due := r.due
		r.due = nil
		r.lanes.Unlock()
		for _, done := range due {
			done()
		}
	})
}

func (r *Runner) log(inv *function.Invocation, done report) {
	if r.cfg.Log == nil {
		return
	}
	const maxLines = 200
	for _, text := range [...]string{done.output, done.ending} {
		lines := 0
		for line := range strings.Lines(text) {
			if lines++; lines > maxLines {
				break
			}
			r.cfg.Log(LogLine{inv.Now, inv.Group, inv.Method, strings.ToValidUTF8(strings.TrimRight(line, "\r\n"), "\uFFFD"), inv.Caller, inv.ID, inv.Version, inv.Staged})
		}
	}
}
