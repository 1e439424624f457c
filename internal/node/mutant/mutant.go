// Package mutant lets the simulator switch off one of the node's safety rules, to prove that it would notice the loss.
//
// A rule's code names the mutant that removes it, and a test in package sim demands that every name in the source is caught.
// Unless the build has the tag "mutants", On is false and the compiler drops the branch, so the shipped binary holds no mutant.
package mutant

// Zero gives value, or the zero value under the named mutant.
func Zero[T any](name string, value T) T {
	if On(name) {
		var zero T
		return zero
	}
	return value
}
