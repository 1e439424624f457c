package sandbox

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/memory"
)

// errOutgrown stops an attempt that has used what it was given. The call starts again with more.
var errOutgrown = errors.New("the call has outgrown this attempt")

// run is the host's side of one call.
type run struct {
	inv     *function.Invocation
	memory  *memory.Memory
	methods map[string]function.Method
	// An attempt within a turn has turnFuel, and one on a worker has a shift. A module that is being built has neither.
	turnFuel int64
	shift    *shift
	starts   bool // it initializes its module

	heldAnswers
	state       overlay
	effects     []function.Effect
	effectBytes int
	result      []byte
	refusal     *call.Error
	random      *rand.ChaCha8
	secret      function.Secret
	hashing     *rand.ChaCha8
	personal    bool // it has asked for its caller, or for randomness
	varies      bool // it has asked for the time, or for randomness
	readConfig  bool
	observed    int64  // its Now, once it has asked for that or given a key a lifetime
	ticks       uint64 // the guest's monotonic clock, in nanoseconds
	output      []byte // log lines and standard streams
	lastWords   []byte // standard error, where runtimes explain a crash
	panicked    bool   // lastWords begin with Go's report of one

	scanned    uint32        // keys
	scannedAll bool          // of some prefix
	spanSize   function.Size // of the last query

	spent      int64 // fuel, up to the last checkpoint
	hostFuel   int64 // since the last checkpoint
	unbilled   int64 // see exert
	tolls      int64 // see toll
	waived     int64 // see waive
	shortSince int64 // the fuel at which the last decoding began, if it asked for spares
	elapsed    time.Duration
	sliceStart time.Duration
	cpu        cpuClock // runs only on a worker
	large      bool     // it needed more than a turn allows
	overran    bool     // maxRunTime
	stopped    error    // why the host ended it
}

func (r *run) inline() bool { return r.turnFuel > 0 }

// now is for the guest's eyes.
func (r *run) now() time.Time {
	r.observed, r.varies = r.inv.Now.UnixMilli(), true
	return r.inv.Now
}

// makeRoom reports whether the guest's memory may be so large in this attempt.
func (r *run) makeRoom(size int) bool { return r.shift == nil || r.shift.makeRoom(size) }

// stop unwinds the guest. The engine recovers the panic.
func (r *run) stop(reason error) {
	r.stopped = reason
	panic(reason)
}

func (r *run) fail(format string, args ...any) {
	r.stop(call.Crashf(format, args...))
}

// outgrowTurn ends an inline call, which will start again beside the node.
func (r *run) outgrowTurn() {
	r.large = true
	if r.inline() {
		r.stop(errOutgrown)
	}
}

// charge bills the guest for the host's work.
func (r *run) charge(fuel int) {
	if r.hostFuel += int64(fuel); r.hostFuel > sliceFuel {
		r.checkpoint(0)
	}
}

// exert is charge for work that a warm index would have saved. It counts towards leaving the turn, but not towards the call's limit,
// which must be the same on every node.
func (r *run) exert(fuel int) {
	before := r.unbilled
	if r.unbilled += int64(fuel); r.unbilled/sliceFuel > before/sliceFuel {
		r.pace() // not checkpoint, which would shift the points at which the fuel is checked
	}
}

// toll is the reverse of exert: it counts only towards the call's limit. It is for work that a node may have to do, whether this one did or not.
func (r *run) toll(fuel int) {
	r.tolls += int64(fuel)
	r.checkFuel()
}

// waive keeps some fuel that was spent from counting towards the call's limit.
func (r *run) waive(fuel int64) { r.waived = min(r.waived+fuel, maxWaivedFuel) }

func (r *run) checkFuel() {
	switch {
	case r.spent+r.tolls-r.waived <= maxFuel:
	case r.starts && r.spent-r.waived <= maxStartFuel:
	case r.starts:
		r.fail("the function ran out of fuel: it may run about %d million instructions to start", maxStartFuel/1_000_000)
	case r.tolls > r.spent:
		r.fail("the function ran out of fuel: a call has %d million, and each ranked query counts as a scan of its prefix", maxFuel/1_000_000)
	default:
		r.fail("the function ran out of fuel: a call may run about %d million instructions", maxFuel/1_000_000)
	}
}

// checkpoint enforces the limits on work.
func (r *run) checkpoint(guestFuel int64) {
	r.spent += guestFuel + r.hostFuel
	r.hostFuel = 0
	r.checkFuel()
	r.pace()
}

// pace enforces those that depend on the node. The first slice isn't timed, so that most calls never read the clock.
func (r *run) pace() {
	now := monotonic()
	if r.sliceStart > 0 {
		r.elapsed += min(now-r.sliceStart, maxSliceTime)
	}
	// A long slice was either descheduled, or spent on host work that costs too little fuel. The thread's clock tells which.
	if r.shift != nil && now-r.sliceStart > maxSliceTime {
		r.cpu.used -= max(r.cpu.read()-r.elapsed-maxSliceWork, 0)
		r.elapsed = r.cpu.read()
	}
	r.sliceStart = now
	switch {
	case r.elapsed > slowdown*maxRunTime:
		r.overran = true
		r.stop(call.Errorf(call.Overloaded, "the function ran for %v on this node without using up its fuel", maxRunTime))
	case r.inline() && (r.spent+r.unbilled > r.turnFuel || r.elapsed > tryTime):
		r.stop(errOutgrown)
	case r.shift != nil && r.shift.mustYield(now):
		r.cpu.stop()
		r.memory.Pause(func() { r.shift.yield(now) })
		if r.cpu.start(); r.shift.ctx.Err() != nil {
			r.stop(call.Errorf(call.Overloaded, "the node is stopping"))
		}
		r.sliceStart = monotonic()
	}
}

// cpuClock sums a goroutine's time on a processor. While it runs the goroutine keeps to its thread, so it must be stopped for a wait.
type cpuClock struct{ used, since time.Duration }

func (c *cpuClock) start() {
	runtime.LockOSThread()
	c.since = threadTime()
}

func (c *cpuClock) read() time.Duration { return c.used + threadTime() - c.since }

func (c *cpuClock) stop() {
	c.used = c.read()
	runtime.UnlockOSThread()
}

var epoch = time.Now()

// monotonic reads one clock, where time.Now reads two.
func monotonic() time.Duration { return time.Since(epoch) }

func (r *run) record(effect function.Effect) {
	const overhead = 128 // what the host holds for each effect
	if !r.inv.Write {
		r.fail("%q is declared a read, so it can't change state, send or set timers", r.inv.Method)
	}
	r.effectBytes += overhead + len(effect.Key) + len(effect.Value) + len(effect.To.Function) + len(effect.To.Name) + len(effect.Method)
	if r.effectBytes > maxEffectBytes {
		r.fail("the call's effects pass the limit of %d MiB", maxEffectBytes>>20)
	}
	r.charge(stateFuel)
	r.effects = append(r.effects, effect)
}

func (r *run) fillRandom(buffer []byte) {
	r.personal, r.varies = true, true
	r.fill(buffer, &r.random, r.inv.Seed)
}

// fill draws from one of the run's generators, which it makes at the first draw.
func (r *run) fill(buffer []byte, generator **rand.ChaCha8, seed uint64) {
	if *generator == nil {
		var key [32]byte
		binary.LittleEndian.PutUint64(key[:], seed)
		copy(key[8:], r.secret[:])
		*generator = rand.NewChaCha8(key)
	}
	r.charge(4 * len(buffer))
	_, _ = (*generator).Read(buffer) // never fails
}

func (r *run) print(text []byte) { r.output = appendUpTo(r.output, text, maxLogBytes) }

func appendUpTo(buffer, more []byte, limit int) []byte {
	return append(buffer, more[:min(len(more), limit-len(buffer))]...)
}
