package api

import (
	"time"

	"tagalong/internal/api/record"
)

// pingsPerCore is how many pings a second an entry affords its quiet watchers. At about 30 µs each, that is 6% of its CPU.
// A busy one affords fewer, or a crowd that watches would bring it more pings than calls (journal/decisions/overload/park-by-cause.md).
const pingsPerCore, pingsPerBusyCore = 2000, 500

// pong asks clients that only watch to space their pings, so that all together keep to that rate.
// They wait 400 ms in any case, so at an entry that is not busy this changes nothing below 800 watching sockets a core.
func (s *Server) pong(tag uint64) record.Record {
	watching := min(s.watchCount.Load(), int64(s.sockets.count()))
	afforded := pingsPerCore
	if s.cfg.Crew.Busy() {
		afforded = pingsPerBusyCore
	}
	rest := time.Duration(watching) * time.Second / time.Duration(afforded*max(s.cfg.Self.Cores, 1))
	return record.Record{Type: record.Pong, Tag: tag, Time: s.now().UnixMilli(), RestMs: rest.Milliseconds()}
}
