package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

// logEvery spaces the lines about one stage when the output is not a terminal.
const logEvery = 5 * time.Second

// progress shows lines of the form "stage" or "stage: figures". On a terminal, each replaces the last of its stage.
type progress struct {
	out   io.Writer
	width int // zero unless out is a terminal

	mu    sync.Mutex
	stage string
	shown time.Time
}

func newProgress(out io.Writer) *progress {
	p := &progress{out: out}
	if file, ok := out.(*os.File); ok {
		p.width, _, _ = term.GetSize(int(file.Fd()))
	}
	return p
}

func (p *progress) show(line string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stage, _, _ := strings.Cut(line, ":")
	switch same := stage == p.stage; {
	case p.width == 0 && same && time.Since(p.shown) < logEvery:
		return
	case p.width == 0:
		line += "\n"
	case same:
		line = "\r\x1b[K" + line[:min(len(line), p.width-1)]
	case p.stage != "":
		line = "\n" + line
	}
	_, _ = fmt.Fprint(p.out, line)
	p.stage, p.shown = stage, time.Now()
}

func (p *progress) end() {
	if p.width > 0 && p.stage != "" {
		_, _ = fmt.Fprint(p.out, "\n\n")
	}
}
