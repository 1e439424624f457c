package schema

import (
	"regexp"
	"strings"
	"time"
)

// The credentials whose tokens the API takes. There may be more of the last two kinds, named as in "server_shop".
const (
	AdminCredential   = "admin"
	ServerCredential  = "server"
	MetricsCredential = "metrics"
)

// Credential describes a token that a cluster accepts.
type Credential struct {
	Name    string    `json:"name"`
	Changed time.Time `json:"changed,omitzero"` // zero for one that the cluster was founded with
}

// Credentials lists a cluster's.
type Credentials struct {
	Credentials []Credential `json:"credentials"`
	// OldCertificates names the nodes that were out during a rotation, and have yet to renew.
	OldCertificates []string `json:"old_certificates,omitempty"`
}

var (
	limitedName = regexp.MustCompile(`^(server|metrics)(_[a-z0-9-]{1,40})?$`)
	tokenForm   = regexp.MustCompile(`^(admin|server|metrics)(_[a-z0-9-]{1,40})?_[A-Z2-7]{26,64}$`)
)

// IsLimited reports whether a name is that of a server's or a scraper's credential, which can be added and removed.
func IsLimited(credential string) bool { return limitedName.MatchString(credential) }

// CredentialOf gives the name that a token begins with. A random part follows it.
func CredentialOf(token string) string { return token[:max(0, strings.LastIndexByte(token, '_'))] }

// KindOf gives what comes first in a credential's name, or in its token.
func KindOf(credential string) string {
	kind, _, _ := strings.Cut(credential, "_")
	return kind
}

// WellFormed reports whether a cluster could have made a token for the API.
func WellFormed(token string) bool { return tokenForm.MatchString(token) }
