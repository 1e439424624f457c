package server

import (
	"encoding/json"
	"fmt"
	"os"
	"syscall"
)

// A store that fails while it is open keeps the goroutines that met the failure, and all that they can reach: its caches,
// its files and the whole node. Only a new image of the process frees those, so the program runs itself again, in place.

const legacyVariable = "TAGALONG_LEGACY"

// legacy is what an image of the process leaves to the next.
type legacy struct {
	PID                      int
	Damage                   string // see process
	PeerListen, ClientListen string // with the ports that it got
}

// inherit takes up what the last image left, if there was one.
func (p *process) inherit() {
	var left legacy
	if json.Unmarshal([]byte(os.Getenv(legacyVariable)), &left) == nil && left.PID == os.Getpid() {
		p.damage, p.cfg.PeerListen, p.cfg.ClientListen = left.Damage, left.PeerListen, left.ClientListen
	}
}

// renew returns only if it fails.
func (p *process) renew() error {
	if p.cfg.https != nil { // the next image won't have the last good pair
		if _, err := p.cfg.https.load(); err != nil {
			return fmt.Errorf("load the HTTPS certificate: %w", err)
		}
	}
	left, err := json.Marshal(legacy{os.Getpid(), p.damage, p.ports.peers.Addr().String(), p.ports.clients.Addr().String()})
	if err == nil {
		err = os.Setenv(legacyVariable, string(left))
	}
	if err != nil {
		return err
	}
	program, err := runningProgram()
	if err != nil {
		return err
	}
	if err := p.cfg.BeforeRenewal(); err != nil {
		return err
	}
	return fmt.Errorf("run %s again: %w", program, syscall.Exec(program, os.Args, os.Environ()))
}

// runningProgram prefers the program's own path, which names the process. But an upgrade may have put another release there.
func runningProgram() (string, error) {
	const link = "/proc/self/exe"
	path, err := os.Executable()
	if running, unknown := os.Stat(link); unknown == nil {
		if there, _ := os.Stat(path); !os.SameFile(running, there) {
			return link, nil
		}
	}
	return path, err
}
