// Package mutant lets the simulator switch off one of the node's safety rules, to prove that it would notice the loss.
//
// A rule's code asks On whether it has been removed. Unless the build has the tag "mutants", On is false
// and the compiler drops the branch, so the shipped binary holds no mutant.
package mutant

// Name is what a mutant does wrong.
type Name string
