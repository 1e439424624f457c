package sandbox

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"tagalong/internal/call"
)

// failure explains why the guest refused its call or ended with err. The ending is for the function's log, even if the guest has filled that.
func (r *run) failure(err error) (_ *call.Error, ending string) {
	if r.refusal != nil {
		return r.refusal, r.refusal.Trace
	}
	if limit, ok := r.stopped.(*call.Error); ok {
		return limit, clip(limit.Detail)
	}
	words := string(r.lastWords)
	if r.panicked {
		return crash(firstLine(words), words), "" // Go has printed it
	}
	trap := "the function trapped: " + err.Error()
	return crash(firstLine(trap), clip(words)+"\n"+trap), clip(trap)
}

// noteLastWords takes one write to standard error. Go's runtime writes the heading of its report by itself, and a logger a whole line.
func (r *run) noteLastWords(text []byte) {
	nested := r.panicked && bytes.HasSuffix(r.lastWords, []byte("\t"))
	if heading := string(text) == "panic: " || string(text) == "fatal error: "; heading && !nested {
		r.lastWords, r.panicked = r.lastWords[:0], true
	}
	r.lastWords = appendUpTo(r.lastWords, text, 4*maxLogBytes)
}

func crash[Text string | []byte](message, trace Text) *call.Error {
	return &call.Error{Code: call.FunctionError, Detail: clip(message), Trace: cmp.Or(clip(trace), clip(message), "the function crashed")}
}

func firstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return line
}

// clip makes a guest's bytes into text of bounded length.
func clip[Text string | []byte](whole Text) string {
	text := string(whole[:min(len(whole), maxDetailBytes)])
	if len(whole) > maxDetailBytes {
		text = fmt.Sprintf("%s... (%d bytes more)", text, len(whole)-maxDetailBytes)
	}
	return strings.ToValidUTF8(strings.TrimSpace(text), "\uFFFD")
}
