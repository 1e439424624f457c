package local

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tagalong/internal/server"
)

var nodeFaults = map[string]func(*node, context.Context) error{
	"kill": (*node).kill, "start": (*node).start, "pause": (*node).pause, "resume": (*node).resume, "wipe": (*node).wipe,
}

// faultHandler serves the requests that a Cluster's faults make.
func (s *Supervisor) faultHandler() http.Handler {
	const maxOrderBytes = 16 << 20
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/faults/{action}", func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token())) != 1 {
			http.Error(w, "faults need the cluster's admin token", http.StatusUnauthorized)
			return
		}
		var o order
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOrderBytes)).Decode(&o)
		if err == nil {
			err = s.inject(r.Context(), r.PathValue("action"), o)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	})
	return mux
}

func (s *Supervisor) inject(ctx context.Context, action string, o order) error {
	fault := nodeFaults[action]
	switch action {
	case "cut":
		return s.setCuts(o.Cuts)
	case "token":
		return s.adoptToken(o.Token)
	case "stall":
		fault = func(n *node, _ context.Context) error { return n.stall(o.Share) }
	}
	if fault == nil {
		return fmt.Errorf("unknown fault %q", action)
	}
	for _, name := range o.Nodes {
		n := s.nodes[name]
		if n == nil {
			return fmt.Errorf("this machine has no node named %q", name)
		}
		if action == "wipe" { // a refused wipe must delete nothing
			n.mu.Lock()
			err := n.checkEnded()
			n.mu.Unlock()
			if err != nil {
				return err
			}
		}
	}
	var all errgroup.Group
	for _, name := range o.Nodes {
		all.Go(func() error { return fault(s.nodes[name], ctx) })
	}
	return all.Wait()
}

func (s *Supervisor) setCuts(cuts []Cut) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing {
		return errClosing
	}
	names := s.board.Names()
	lost := lostLinks(names, cuts)
	s.board.Set(func(from, to int) bool { return lost[from*len(names)+to] })
	return nil
}

// lostLinks says, for each ordered pair of nodes, whether a cut drops what the first sends to the second.
func lostLinks(names []string, cuts []Cut) []bool {
	side := func(own, other []string) (indexes []int) {
		for i, name := range names {
			if slices.Contains(own, name) || len(own) == 0 && !slices.Contains(other, name) {
				indexes = append(indexes, i)
			}
		}
		return indexes
	}
	lost := make([]bool, len(names)*len(names))
	for _, cut := range cuts {
		receivers := side(cut.To, cut.From)
		for _, from := range side(cut.From, cut.To) {
			for _, to := range receivers {
				if from != to {
					lost[from*len(names)+to] = true
					lost[to*len(names)+from] = lost[to*len(names)+from] || !cut.OneWay
				}
			}
		}
	}
	return lost
}

// adoptToken follows a rotation of the admin token, so that the folder goes on working.
func (s *Supervisor) adoptToken(token string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.secrets.AdminToken, s.cluster.Token = token, token
	return errors.Join(WriteSecrets(s.dir.secretsPath(), s.secrets), s.publish())
}

func (s *Supervisor) currentSecrets() server.Secrets {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.secrets
}

func (s *Supervisor) token() string { return s.currentSecrets().AdminToken }

func (s *Supervisor) isClosing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closing
}
