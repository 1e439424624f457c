package service

import (
	"encoding/json"

	"tagalong/internal/call"
)

// ConditionsSetting names the setting that holds a cluster's call.Conditions, in JSON.
const ConditionsSetting = "conditions"

// ReadConditions decodes that setting. One that is absent or unusable gives the usual conditions.
func ReadConditions(stored []byte) call.Conditions {
	c := call.UsualConditions
	if json.Unmarshal(stored, &c) != nil || c.Check() != nil {
		return call.UsualConditions
	}
	return c
}
