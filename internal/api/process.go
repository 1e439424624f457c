package api

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/api/schema"
)

func (s *Server) process() schema.Process {
	p := schema.Process{Version: s.cfg.Version, Sockets: s.sockets.count(), Equipment: s.cfg.Host.Equipment()}
	if keys := s.rules().keys; keys != nil {
		p.LoginKeys = keys.Failure()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // can't fail with these arguments
	p.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	if runtime.GOOS == "darwin" { // which tells only the peak
		p.RSSBytes, p.PeakRSSBytes = int64(usage.Maxrss), int64(usage.Maxrss)
		return p
	}
	// On Linux, Maxrss starts at the parent's peak.
	if self, err := procfs.Self(); err == nil {
		status, _ := self.NewStatus() // zero if unreadable
		p.RSSBytes, p.PeakRSSBytes = int64(status.VmRSS), int64(status.VmHWM)
	}
	return p
}
