package api

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// A meter counts the calls that enter here. No label holds a user's text, so the number of series is fixed.
type meter struct {
	registry *prometheus.Registry
	calls    *prometheus.CounterVec
	onTime   prometheus.Counter
	bulk     prometheus.Counter
	ok       prometheus.Counter
	// A series is looked up by its labels once, when it is first needed.
	durations [call.Causal + 1][2]func() prometheus.Observer
	parts     [len(call.TimingParts)]prometheus.Observer
	begun     uint64 // turns own this count of calls

	mu      sync.Mutex
	seconds history
}

func newMeter() *meter {
	m := &meter{
		registry: prometheus.NewRegistry(),
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tagalong_calls_total", Help: "Calls that entered here, by outcome: ok or an error's code.",
		}, []string{"code"}),
		onTime: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tagalong_calls_on_time_total", Help: "Calls whose function's result or refusal left this entry in time for its deadline. Bulk calls have none.",
		}),
		bulk: prometheus.NewCounter(prometheus.CounterOpts{Name: "tagalong_bulk_calls_total", Help: "Calls that entered here, and for which no player waited."}),
	}
	duration := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tagalong_call_duration_seconds", Help: "Time at this entry of the calls that succeeded.",
		Buckets: []float64{.001, .002, .004, .008, .012, call.UsualAllowance.Seconds(), .03, .05, .1, .25, 1, 5},
	}, []string{"level", "kind"})
	parts := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tagalong_call_part_seconds", Help: "Where the time at this entry went, for one call in 16.",
		Buckets: []float64{.0001, .00025, .0005, .001, .002, .004, .008, .012, call.UsualAllowance.Seconds(), .03, .05, .1, .25, 1, 5},
	}, []string{"part"})
	for i, name := range call.TimingParts {
		m.parts[i] = parts.WithLabelValues(name)
	}
	m.ok = m.calls.WithLabelValues("ok")
	for level := range m.durations {
		for i, kind := range []string{"read", "write"} {
			m.durations[level][i] = sync.OnceValue(func() prometheus.Observer { return duration.WithLabelValues(call.Level(level).String(), kind) })
		}
	}
	for code := range schema.Statuses {
		m.calls.WithLabelValues(string(code))
	}
	m.registry.MustRegister(m.calls, m.onTime, m.bulk, duration, parts, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// count leaves a bulk call out of the share on time, since no player waits for it.
func (m *meter) count(reply *call.Reply, took time.Duration, now time.Time, bulk, late bool) {
	second := schema.Second{At: now.Unix(), Calls: 1}
	if reply.Err != nil {
		m.calls.WithLabelValues(string(reply.Err.Code)).Inc()
	} else {
		m.ok.Inc()
		m.durations[reply.Level][min(reply.Saved, 1)]().Observe(took.Seconds())
	}
	switch {
	case bulk:
		second.Calls, second.Bulk = 0, 1
		m.bulk.Inc()
	case !late && (reply.Err == nil || reply.Err.Refused()):
		second.OnTime = 1
		m.onTime.Inc()
	}
	m.mu.Lock()
	m.seconds.add(second)
	m.mu.Unlock()
}

// samples reports whether the call that is beginning is one for countParts. It is called within a turn.
func (m *meter) samples() bool {
	const oneIn = 16
	m.begun++
	return m.begun%oneIn == 1
}

func (m *meter) countParts(t *call.Timing) {
	for i, part := range t.Parts() {
		m.parts[i].Observe(part.Seconds())
	}
}

func (m *meter) between(after, before int64) []schema.Second {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.seconds.between(after, before)
}

// A history sums calls by the second, for the last five minutes.
type history [300]schema.Second

func (h *history) slot(at int64) *schema.Second { return &h[uint64(at)%uint64(len(h))] }

func (h *history) add(second schema.Second) {
	switch slot := h.slot(second.At); {
	case slot.At == second.At:
		slot.Calls += second.Calls
		slot.OnTime += second.OnTime
		slot.Bulk += second.Bulk
	case slot.At < second.At:
		*slot = second
	}
}

// between gives the seconds that had calls, oldest first, without either bound.
func (h *history) between(after, before int64) (seconds []schema.Second) {
	for at := max(min(after, before)+1, before-int64(len(h))); at < before; at++ {
		if slot := h.slot(at); slot.At == at {
			seconds = append(seconds, *slot)
		}
	}
	return seconds
}

func (s *Server) metrics(x *exchange) *call.Error {
	status, err := Look(x.Context(), s, service.Node.Status)
	if err != nil {
		return err
	}
	usage, err := Look(x.Context(), s, s.usage)
	if err != nil {
		return err
	}
	scrape := prometheus.NewRegistry()
	registerUsage(scrape, usage)
	labelled := func(name, help string, labels prometheus.Labels, value float64) {
		scrape.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tagalong_" + name, Help: help, ConstLabels: labels}, func() float64 { return value }))
	}
	gauge := func(name, help string, value float64) { labelled(name, help, nil, value) }
	counter := func(name, help string, value uint64) {
		scrape.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tagalong_" + name + "_total", Help: help}, func() float64 { return float64(value) }))
	}
	oneIf := map[bool]float64{true: 1}
	gauge("ready", "1 once the node has joined, and takes calls.", oneIf[status.Ready])
	gauge("modules_loading", "Deployed modules that the node has yet to compile or open.", float64(usage.Loading))
	gauge("cut_off", "1 while the node hears no peer.", oneIf[status.Isolated])
	gauge("clock_ahead_seconds", "How far the node's clock is beyond the cluster's time, or 0 within a second.", float64(status.ClockAheadMs)/1000)
	gauge("peers_down", "Peers that the node can't reach.", float64(len(status.Down)))
	gauge("peers_awaited", "Peers whose word on its disk the node still needs.", float64(len(status.Awaiting)))
	gauge("seats", "Replicas held.", float64(status.Voters))
	gauge("groups_owned", "Groups owned.", float64(status.Owned))
	gauge("groups_resident", "Groups in memory.", float64(status.Resident))
	gauge("groups_under_strength", "Groups that the node must still repair.", float64(status.UnderStrength))
	gauge("failed_deliveries", "Messages and timers that have failed, and are kept, in the groups owned.", float64(status.Failed))
	waiting := cmp.Or(status.Waiting, new(service.Backlog))
	gauge("messages_waiting", "Messages that have neither run nor failed, in the groups owned.", float64(waiting.Messages))
	gauge("oldest_message_seconds", "How long the oldest of those has waited.", float64(waiting.OldestMs)/1000)
	for _, h := range status.FeedHolds {
		labelled("feed_held_ratio", "How full the fullest shard owned is of changes that a named reader has yet to acknowledge. At 1 it takes no more.",
			prometheus.Labels{"function": h.Function, "reader": h.Reader}, float64(h.Percent)/100)
	}
	gauge("copies", "Non-voting copies and causal sites held.", float64(status.Copies))
	gauge("sheets", "Groups with writes that the node has taken in a cut, and that are yet to be saved.", float64(status.Sheets))
	gauge("calls_in_flight", "Calls that entered here and are not answered yet.", float64(status.InFlight))
	gauge("connections_waiting", "Connections that wait for their handshake or their close.", float64(connectionWork().Waiting()))
	gauge("sockets", "Open WebSockets.", float64(s.sockets.count()))
	for name, b := range s.requestBudgets() { // any one of them may be full
		labelled("request_bytes", "Memory held by requests in flight.", prometheus.Labels{"budget": name}, float64(b.used.Load()))
		labelled("request_limit_bytes", "Memory that requests in flight may hold.", prometheus.Labels{"budget": name}, float64(b.limit))
	}
	gauge("memory_limit_bytes", "The node's memory budget.", float64(int64(s.cfg.Self.MemoryMiB)<<20))
	gauge("backlog_seconds", "How long the oldest event has waited for the node.", s.cfg.Host.Backlog().Seconds())
	equipment := s.cfg.Host.Equipment()
	if expires := equipment.CertificateExpires; !expires.IsZero() {
		gauge("certificate_expiry_timestamp_seconds", "When the first certificate of the HTTPS chain expires.", float64(expires.Unix()))
	}
	gauge("disk_free_bytes", "Free space on the data folder's volume.", float64(equipment.DiskFreeBytes))
	var keysFailing time.Duration
	if keys := s.rules().keys; keys != nil && keys.Failure().Cause != "" {
		keysFailing = s.tokenTime().Sub(keys.Failure().Since)
	}
	gauge("login_keys_failing_seconds", "How long every fetch of the login keys has failed.", keysFailing.Seconds())
	c := status.Counters
	counter("function_runs", "Runs of functions.", c.Runs)
	counter("births", "Groups created.", c.Births)
	counter("moves", "Groups handed to another owner.", c.Moves)
	counter("move_reversals", "Moves back to the previous owner within a minute.", c.Reversals)
	counter("takeovers", "Groups taken over from a silent owner.", c.Takeovers)
	gauge("unfed_groups", "Owned groups whose changes their feed has failed to take.", float64(status.Unfed))
	counter("local_writes", "Writes that this node has taken while it was cut off.", c.LocalWrites)
	counter("sheets_dropped", "Groups whose writes from a cut could not be saved.", c.SheetsDropped)
	counter("feed_refusals", "Writes refused because a complete feed had yet to take their group's earlier ones.", c.FeedRefusals)
	counter("feed_gaps", "Groups whose changes overflowed while their feed was out of reach.", c.FeedGaps)
	counter("repairs", "Lost replicas replaced.", c.Repairs)
	counter("evictions", "Groups dropped from memory.", c.Evictions)
	counter("copied_bytes", "Bytes of state copied to other nodes.", c.BytesCopied)
	counter("lane_turns", "Turns that the node's lanes took on threads of their own.", c.LaneTurns)
	counter("disk_syncs", "Syncs of the disk.", c.Syncs)
	counter("peer_verdicts", "Times that a peer was found to be down.", c.Verdicts)
	counter("peer_frames", "Frames received from other nodes.", c.Frames)
	counterBy := func(name, help, label string, counts map[string]uint64) {
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tagalong_" + name + "_total", Help: help}, []string{label})
		for value, count := range counts {
			counters.WithLabelValues(value).Add(float64(count))
		}
		scrape.MustRegister(counters)
	}
	counterBy("takeovers_by_cause", "Groups taken over by an election.", "cause", status.TakeoversByCause)
	counterBy("peer_verdicts_by_cause", "Times that a peer was found to be down.", "cause", status.VerdictsByCause)
	counterBy("peer_false_verdicts", "Those after which the peer answered within 600 ms.", "cause", status.FalseVerdictsByCause)
	registerSnapshots(scrape, status.Snapshots)
	counterBy("peer_messages", "Messages received from nodes.", "kind", status.Messages)
	counterBy("moves_by_reason", "Groups handed to another owner.", "reason", status.MovesByReason)
	counterBy("reseats", "Changes of a group's voters, with or without a move.", "reason", status.ReconfigurationsByReason)
	if s.cfg.Metrics != nil {
		scrape.MustRegister(s.cfg.Metrics)
	}
	self := s.cfg.Self
	scrape.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tagalong_node_info", Help: "Always 1; the labels describe the node.",
		ConstLabels: prometheus.Labels{"node": self.Name, "kind": string(self.Kind), "metro": self.Metro, "domain": self.Domain, "version": cmp.Or(s.cfg.Version, "unknown")},
	}, func() float64 { return 1 }))
	promhttp.HandlerFor(prometheus.Gatherers{s.meter.registry, scrape}, promhttp.HandlerOpts{}).ServeHTTP(&stream{x.w, x}, x.Request)
	return nil
}

func registerSnapshots(scrape *prometheus.Registry, snapshots service.Snapshots) {
	count := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tagalong_snapshots_total", Help: "Groups copied to other nodes."}, []string{"cause"})
	bytes := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tagalong_snapshot_bytes_total", Help: "The bytes of those."}, []string{"cause"})
	for cause, copied := range snapshots {
		count.WithLabelValues(cause).Add(float64(copied.Count))
		bytes.WithLabelValues(cause).Add(float64(copied.Bytes))
	}
	scrape.MustRegister(count, bytes)
}
