package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"
)

// checkMemory gives the last node more state than it has memory, in many large writes at once, and then asks for all of it at once.
func checkMemory(c *cluster, budgetMiB int) findings {
	const groups, keys = 48, 48
	e := &examiner{cluster: c, found: findings{}}
	small, value := c.nodes[len(c.nodes)-1], strings.Repeat("v", 64000)
	var paths []string
	for i := range groups {
		paths = append(paths, fmt.Sprint("kv/", i))
	}
	insist := func(verb, path, body string) (got reply) {
		within(time.Minute, func() bool {
			got = c.send(15*time.Second, small.Name, verb, path, body)
			return got.status != 429 && got.status < 500
		})
		return e.succeeds(got)
	}
	each(paths, func(group string) {
		insist("PUT", "/v1/groups/"+group, `{"consistency":"`+levels[slices.Index(paths, group)%3]+`"}`)
		for i := range keys {
			insist("POST", "/v1/call/"+group+"/put", fmt.Sprintf(`{"key":"%d","value":"%s"}`, i, value))
		}
	})
	time.Sleep(bound)
	each(paths, func(group string) {
		size := len(insist("POST", "/v1/call/"+group+"/dump", `{}`).body)
		e.expect(size > keys*len(value), "%s has %d bytes left", group, size)
	})
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", small.PID)); err == nil {
		var peakKiB int
		_, after, _ := strings.Cut(string(status), "VmHWM:")
		_, err := fmt.Sscan(after, &peakKiB)
		e.expect(err == nil && peakKiB <= budgetMiB<<10, "a node with %d MiB peaked at %d", budgetMiB, peakKiB>>10)
		log.Printf("memory%d: peaked at %d MiB", budgetMiB, peakKiB>>10)
	}
	return e.found
}
