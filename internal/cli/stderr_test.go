package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestAStalledLogLosesLinesAndCountsThem(t *testing.T) {
	const lines = 50_000
	reader, writer := io.Pipe()
	q := &logQueue{out: writer}
	for i := range lines {
		_, _ = fmt.Fprintf(q, "{\"line\":%d}\n", i)
	}
	go func() {
		q.flush(time.Minute)
		_ = writer.Close()
	}()
	next, lost := 0, 0
	for log := bufio.NewScanner(reader); log.Scan(); {
		var entry struct{ Line, Lines int }
		if err := json.Unmarshal(log.Bytes(), &entry); err != nil || entry.Lines == 0 && entry.Line != next {
			t.Fatalf("got %s in place of line %d: %v", log.Bytes(), next, err)
		}
		next, lost = next+max(entry.Lines, 1), lost+entry.Lines
	}
	if next != lines || lost == 0 {
		t.Errorf("%d of %d lines are accounted for, %d of them as lost", next, lines, lost)
	}
}
