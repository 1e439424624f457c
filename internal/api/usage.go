package api

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"tagalong/internal/function"
	"tagalong/internal/service"
)

// Only what is deployed gets a label. Past these counts the rest are summed under a name that none of them can have.
const (
	maxLabelledFunctions = 200
	maxLabelledMethods   = 1000
	others               = "$others"
)

func (s *Server) usage(service.Node) function.Usage {
	if s.cfg.Usage == nil {
		return function.Usage{}
	}
	return s.cfg.Usage()
}

// registerUsage gives one scrape a series for each function and method.
func registerUsage(scrape *prometheus.Registry, usage function.Usage) {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tagalong_" + name + "_total", Help: help}, labels)
		scrape.MustRegister(vector)
		return vector
	}
	ofMethod := func(name, help string) *prometheus.CounterVec {
		return counter("method_"+name, help, "function", "method")
	}
	var (
		loads    = counter("function_loads", "Times that the function's module was brought into memory.", "function")
		loadTime = counter("function_load_seconds", "Time that those loads took, with any fetching and compiling.", "function")
		runs     = ofMethod("runs", "Runs of the method.")
		fuel     = ofMethod("fuel", "Fuel that they used.")
		cpu      = ofMethod("cpu_seconds", "Time for which they held a core.")
		queued   = ofMethod("queued", "Runs that were given to a worker.")
		wait     = ofMethod("wait_seconds", "Time that those waited for one.")
		restarts = ofMethod("restarts", "Attempts that were given up, and started again with more time or memory.")
		refused  = ofMethod("refused", "Calls that were refused, since too many waited.")
		outcomes = counter("method_outcomes", "Runs by how they ended: ok, refusal (it returned an error) or crash (it threw, panicked or passed a limit).", "function", "method", "version", "staged", "outcome")
	)
	methods := 0
	for i, f := range usage.Functions {
		name := f.Name
		if i >= maxLabelledFunctions {
			name = others
		}
		loads.WithLabelValues(name).Add(float64(f.Loads))
		loadTime.WithLabelValues(name).Add(f.LoadTime.Seconds())
		for _, m := range f.Methods {
			if methods++; methods > maxLabelledMethods || name == others {
				m.Name = others
			}
			for vector, value := range map[*prometheus.CounterVec]float64{
				runs: float64(m.Runs), fuel: float64(m.Fuel), cpu: m.CPU.Seconds(), queued: float64(m.Queued),
				wait: m.Wait.Seconds(), restarts: float64(m.Restarts), refused: float64(m.Refused),
			} {
				vector.WithLabelValues(name, m.Name).Add(value)
			}
			for _, v := range m.Versions {
				version := strconv.FormatUint(v.Version, 10)
				if m.Name == others {
					version = others
				}
				for outcome, count := range map[string]uint64{"ok": v.Runs - v.Refusals - v.Crashes, "refusal": v.Refusals, "crash": v.Crashes} {
					outcomes.WithLabelValues(name, m.Name, version, strconv.FormatBool(v.Staged), outcome).Add(float64(count))
				}
			}
		}
	}
}
