package catalog

import (
	"time"

	"tagalong/internal/call"
)

// Conditions are those that the cluster was last told.
func (k *Catalog) Conditions() call.Conditions { return k.conditions }

// Deadline is the one that a function states, or zero.
func (k *Catalog) Deadline(function string) time.Duration {
	if d := k.Current(function); d != nil {
		return d.Manifest.Deadline
	}
	return 0
}

// Allowance is how long a function's call may take from its entry and back, and be on time.
func (k *Catalog) Allowance(function string) time.Duration {
	return k.conditions.Allowance(k.Deadline(function))
}

// LeastAllowance is that of the most urgent function.
func (k *Catalog) LeastAllowance() time.Duration { return k.leastAllowance }

func (k *Catalog) findLeastAllowance() {
	k.leastAllowance = k.conditions.Allowance(0)
	for i, name := range k.names {
		if allowance := k.Allowance(name); i == 0 || allowance < k.leastAllowance {
			k.leastAllowance = allowance
		}
	}
}
