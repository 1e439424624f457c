package local

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

const httpsFile = "https.pem"

// serveHTTPS gives the nodes one self-signed certificate, and returns that.
func (s *Supervisor) serveHTTPS() (certificate string, _ error) {
	for i := range s.slots {
		s.slots[i].URL = "https" + strings.TrimPrefix(s.slots[i].URL, "http")
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	self := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(s.listen.Host)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	self.Subject.CommonName = "tagalong up"
	signed, err := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	if err != nil {
		return "", err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", err
	}
	public := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	both := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), public...)
	return string(public), os.WriteFile(s.dir.path(privateDir, httpsFile), both, 0o600)
}

// TLS has a client trust the nodes. It is nil unless they have a Certificate of their own making.
func (c *Cluster) TLS() *tls.Config {
	if c == nil || c.Certificate == "" {
		return nil
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.Certificate))
	return &tls.Config{RootCAs: roots}
}

// Transport makes single requests of the nodes.
func (c *Cluster) Transport() http.RoundTripper {
	return &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: c.TLS(), DisableKeepAlives: true}
}
