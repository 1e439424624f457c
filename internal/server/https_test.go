package server

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// writeCertificate gives the node a self-signed one, and gives a client that trusts no other.
func writeCertificate(cfg *Config, expires time.Time) *http.Client {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: expires, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate := must(x509.CreateCertificate(nil, template, template, public, private))
	for path, block := range map[string]*pem.Block{
		cfg.ClientCertFile: {Type: "CERTIFICATE", Bytes: certificate},
		cfg.ClientKeyFile:  {Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))},
	} {
		must(0, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
	}
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(certificate)))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

func TestARenewedCertificateIsServed(t *testing.T) {
	t.Parallel()
	b, secrets, dir := newBox(t, "r1"), must(NewSecrets()), t.TempDir()
	b.cfg.ClientCertFile, b.cfg.ClientKeyFile = filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	serves := func(client *http.Client, expires time.Time) {
		t.Helper()
		eventually(t, func() error {
			request := must(http.NewRequest(http.MethodGet, "https://"+b.cfg.ClientListen+"/metrics", nil))
			request.Header.Set("Authorization", "Bearer "+secrets.AdminToken)
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			want := fmt.Sprintf("tagalong_certificate_expiry_timestamp_seconds %g\n", float64(expires.Unix()))
			if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), want) {
				return fmt.Errorf("the metrics lack %q", want)
			}
			return nil
		})
	}
	soon, later := time.Now().Add(time.Hour), time.Now().Add(90*24*time.Hour)
	first := writeCertificate(&b.cfg, soon)
	must(0, Found(b.cfg, secrets))
	b.start()
	serves(first, soon)

	must(0, os.WriteFile(b.cfg.ClientKeyFile, nil, 0o600)) // as if caught halfway
	must(0, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	b.awaitLog("the last one stays")
	serves(first, soon)

	second := writeCertificate(&b.cfg, later)
	must(0, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	serves(second, later)
}

func TestAChainEndsWithItsFirstCertificate(t *testing.T) {
	dir, soon := t.TempDir(), time.Now().Add(time.Hour).Truncate(time.Second)
	cfg := Config{ClientCertFile: filepath.Join(dir, "cert.pem"), ClientKeyFile: filepath.Join(dir, "key.pem")}
	writeCertificate(&cfg, soon)
	middle := must(os.ReadFile(cfg.ClientCertFile))
	writeCertificate(&cfg, soon.AddDate(0, 3, 0))
	must(0, os.WriteFile(cfg.ClientCertFile, append(must(os.ReadFile(cfg.ClientCertFile)), middle...), 0o600))
	h := &httpsCertificate{certFile: cfg.ClientCertFile, keyFile: cfg.ClientKeyFile}
	if must(h.load()); !h.firstToEnd.Load().NotAfter.Equal(soon) {
		t.Errorf("it ends at %v", h.firstToEnd.Load().NotAfter)
	}
	if own, other := h.fault("https://127.0.0.1:7480", soon), h.fault("https://e1.example", soon); own != "" || other == "" {
		t.Errorf("for its own host it says %q, and for another %q", own, other)
	}
	must(0, os.Remove(cfg.ClientKeyFile))
	if _, err := h.load(); err == nil || h.fault("", soon) == "" {
		t.Error("a renewal that can't be read goes unsaid")
	}
}
