package server

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
)

func TestANodeDoesNotRunItselfAgainBesideACertificateThatWouldStopIt(t *testing.T) {
	t.Setenv(legacyVariable, "")
	p := &process{cfg: newBox(t, "e1").cfg}
	if err := p.cfg.complete(); err != nil {
		t.Fatal(err)
	}
	p.ports = must(listen(&p.cfg))
	defer p.ports.close()
	missing := filepath.Join(t.TempDir(), "missing.pem")
	p.cfg.https = &httpsCertificate{certFile: missing, keyFile: missing}
	p.cfg.BeforeRenewal = func() error { return errors.New("it was about to") }
	if err := p.renew(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}
