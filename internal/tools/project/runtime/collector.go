//go:build ignore

package runtime

// A call's memory is thrown away anyway, and one collection costs it some 50 million fuel.
// Past this size the collector keeps its usual pace, so that garbage can't fill a call's memory.
func init() { gcController.heapMinimum = 12 << 20 }
