package server

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// mapSparingly leaves resident only those parts of a mapped file that are used from now on.
//
// Linux may cache a file in pieces of megabytes, and maps all of one at its first touch, so that the whole program soon counts as resident.
// It never maps past the end of a mapping, and stripes that differ in their advice are mappings of their own.
func mapSparingly(path string) {
	const stripeBytes = 64 << 10
	for _, m := range cleanMappingsOf(path) {
		for at := m.from; at < m.to; at += 2 * stripeBytes {
			mapping{at, min(at+stripeBytes, m.to)}.advise(unix.MADV_DONTDUMP) // a core dump leaves these out anyway
		}
		m.advise(unix.MADV_DONTNEED)
	}
}

type mapping struct{ from, to uintptr }

func (m mapping) advise(advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.from, m.to-m.from, advice)
}

// cleanMappingsOf leaves out those that may differ from the file. The loader writes to some before it makes them read-only.
func cleanMappingsOf(path string) (clean []mapping) {
	smaps, _ := os.ReadFile("/proc/self/smaps")
	var m mapping
	wanted := false
	for line := range strings.Lines(string(smaps)) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"):
			_, err := fmt.Sscanf(fields[0], "%x-%x", &m.from, &m.to)
			wanted = err == nil && !strings.Contains(fields[1], "w") && strings.HasSuffix(line, " "+path+"\n")
		case wanted && fields[0] == "Anonymous:" && fields[1] == "0":
			clean = append(clean, m)
		}
	}
	return clean
}
