package outages

import (
	"bytes"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "the twin of a doubled frame comes after a restart", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Net.Lossy = true
	for range 4 * 32 {
		s.Do(s.C, s.Put())
	}
	var frames [][]byte
	s.Net.Tap = func(from, to *sim.Machine, frame []byte) {
		if from == s.C && to == s.Owner {
			frames = append(frames, bytes.Clone(frame))
		}
	}
	s.Do(s.C, s.Put())
	s.Net.Tap = nil
	s.Isolate(s.Owner)
	s.Restart(s.Owner)
	p := s.Owner.Process
	for _, frame := range frames {
		p.Post(func() { p.Node.Receive(s.C.Name, frame) })
	}
	s.Pass(10 * ms)
	if n := stage.Status(s.Owner).Messages["call"]; n > 0 || len(frames) < 2 {
		s.Failf("of %d frames for the last run, %d calls reached the next", len(frames), n)
	}
}, Catches: []string{"doubled frame reaches two runs"}})
