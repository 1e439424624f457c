//go:build !mutants

package mutant

// On reports whether the mutant is the active one.
func On(string) bool { return false }
