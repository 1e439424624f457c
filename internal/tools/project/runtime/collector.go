//go:build ignore

package runtime

import _ "unsafe" // for linkname

// A call's memory is thrown away anyway, and one collection costs it some 50 million fuel.
// Past this size the collector keeps its usual pace, so that garbage can't fill a call's memory.
func init() { gcController.heapMinimum = 12 << 20 }

var liveAtUnpin uint64

// unpin follows procPin, under which no other goroutine runs, and lets the collector catch up with what was allocated meanwhile.
//
//go:linkname unpin
func unpin() {
	procUnpin()
	if live := gcController.heapLive.Load(); live != liveAtUnpin { // the test costs more than a small conversion
		liveAtUnpin = live
		if t := (gcTrigger{kind: gcTriggerHeap}); t.test() {
			gcStart(t)
		}
	}
	if gp := getg(); gcBlackenEnabled != 0 && gp.gcAssistBytes < 0 {
		gcAssistAlloc(gp)
	}
}
