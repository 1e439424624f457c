package sim

import (
	"maps"
	"strings"

	"tagalong/internal/function"
)

func init() {
	fussy := functions["moving kv"]
	fussy.methods = maps.Clone(fussy.methods)
	fussy.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
		for key := range collect(c, "", asText) {
			if strings.Contains(key, "c/late") {
				return nil
			}
		}
		return moveKeys(c)
	}}
	functions["fussy kv"] = fussy
}
