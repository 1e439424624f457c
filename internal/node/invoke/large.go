package invoke

import (
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/liveness"
)

// These are a few times what a quiet core takes to store and send a write.
const perByte, perEffect = 40 * time.Nanosecond, 10 * time.Microsecond

// hand gives a run's outcome to its caller. A large one waits for the next turn, by when the peers have been warned of it.
func (iv *Invoker) hand(job *Job, outcome function.Outcome, done func(function.Outcome)) {
	bytes := len(outcome.Result)
	for i := range outcome.Effects {
		bytes += len(outcome.Effects[i].Key) + len(outcome.Effects[i].Value)
	}
	work := time.Duration(bytes)*perByte + time.Duration(len(outcome.Effects))*perEffect
	if work < liveness.WorthAnnouncing {
		done(outcome)
		return
	}
	large := outcome // so that only this rare path puts one on the heap
	iv.AddLongChore(job.Group.Function, func() { iv.Health.AnnounceBusy(work) }, func() {
		iv.gate(job, &large) // again, in case the time has jumped meanwhile
		done(large)
	})
}
