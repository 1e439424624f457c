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

func TestTheNextImageOfANodeKnowsOfTheDamageAndKeepsItsPorts(t *testing.T) {
	t.Setenv(legacyVariable, "")
	cfg := newBox(t, "e1").cfg
	cfg.PeerListen, cfg.ClientListen = "127.0.0.1:0", "127.0.0.1:0"
	if err := cfg.complete(); err != nil {
		t.Fatal(err)
	}
	aboutTo := errors.New("it was about to")
	for _, had := range []string{"a bad block", ""} {
		p, next := &process{cfg: cfg, damage: had}, &process{cfg: cfg}
		p.ports = must(listen(&p.cfg))
		defer p.ports.close()
		p.cfg.BeforeRenewal = func() error { return aboutTo }
		if err := p.renew(); !errors.Is(err, aboutTo) {
			t.Fatal(err)
		}
		if next.inherit(); next.damage != had || next.cfg.PeerListen != p.ports.peers.Addr().String() || next.cfg.ClientListen != p.ports.clients.Addr().String() {
			t.Errorf("after %+v, it has %+v at %s and %s", had, next.damage, next.cfg.PeerListen, next.cfg.ClientListen)
		}
	}
	t.Setenv(legacyVariable, `{"PID":-1,"Damage":"a bad block"}`)
	child := new(process)
	if child.inherit(); child.damage != "" {
		t.Error("another process took up the damage")
	}
}
