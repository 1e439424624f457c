package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const rereadCertificate = 10 * time.Second

// httpsCertificate is the pair of files that clients are served with, as it last was when it was whole.
type httpsCertificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
	firstToEnd        atomic.Pointer[x509.Certificate] // of its chain
	unreadable        atomic.Pointer[error]            // nil unless the last load failed
}

func (h *httpsCertificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return h.current.Load(), nil
}

func (h *httpsCertificate) load() (changed bool, _ error) {
	next, err := tls.LoadX509KeyPair(h.certFile, h.keyFile)
	if err != nil {
		h.unreadable.Store(&err)
		return false, err
	}
	h.unreadable.Store(nil)
	h.firstToEnd.Store(firstToEnd(&next))
	old := h.current.Swap(&next)
	return old == nil || !slices.EqualFunc(old.Certificate, next.Certificate, bytes.Equal), nil
}

func firstToEnd(chain *tls.Certificate) *x509.Certificate {
	first := chain.Leaf
	for _, raw := range chain.Certificate[1:] {
		if c, err := x509.ParseCertificate(raw); err == nil && c.NotAfter.Before(first.NotAfter) {
			first = c
		}
	}
	return first
}

// followRenewals reads the files again now and then, and at each SIGHUP. Without a certificate it only keeps that signal from ending the node.
func followRenewals(h *httpsCertificate, log *slog.Logger) (stop func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer signal.Stop(hangups)
		var ticks <-chan time.Time
		if h != nil {
			ticks = time.Tick(rereadCertificate)
		}
		for failing := false; ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			case <-hangups:
				failing = false
			}
			if h != nil {
				failing = h.reload(log, failing)
			}
		}
	}()
	return cancel
}

func (h *httpsCertificate) reload(log *slog.Logger, wasFailing bool) (failing bool) {
	changed, err := h.load()
	if err != nil && !wasFailing {
		log.Warn("can't load the HTTPS certificate again, so the last one stays", "cause", err)
	} else if changed {
		log.Info("loaded a new HTTPS certificate", "expires", h.firstToEnd.Load().NotAfter)
	}
	return err != nil
}

// fault says why a client that calls a URL would refuse the certificate, unless that is its end, or why a renewal isn't taken.
func (h *httpsCertificate) fault(address string, now time.Time) string {
	leaf := h.current.Load().Leaf
	if u, err := url.Parse(address); err == nil && u.Scheme == "https" && leaf.VerifyHostname(u.Hostname()) != nil {
		return "it is not for the host of the node's URL"
	}
	if now.Before(leaf.NotBefore) {
		return "it is not yet valid"
	}
	if err := h.unreadable.Load(); err != nil {
		return fmt.Sprintf("its files can't be read again, so the last one stays (%v)", *err)
	}
	return ""
}
