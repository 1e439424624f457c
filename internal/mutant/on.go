//go:build mutants

package mutant

var active Name

// On reports whether the mutant is the active one.
func On(name Name) bool { return name == active }

// Set makes a mutant the active one, or none if name is empty. No node may be running.
func Set(name Name) { active = name }
