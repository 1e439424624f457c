package service

import "time"

// Equipment is what a node's machine gives it, and what may run out.
type Equipment struct {
	// CertificateExpires is the earliest end in the chain that clients get, and CertificateIssuer is whose that is, unless it is the node's own.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	CertificateIssuer  string    `json:"certificate_issuer,omitempty"`
	// CertificateFault says why clients would refuse it even now, or why its files can't be read again.
	CertificateFault string `json:"certificate_fault,omitempty"`

	DiskBytes     int64 `json:"disk_bytes,omitempty"` // of the data folder's volume
	DiskFreeBytes int64 `json:"disk_free_bytes,omitempty"`

	// FileLimit is the limit on open files, and ClientFiles what is left of it for clients.
	FileLimit   int `json:"file_limit,omitempty"`
	ClientFiles int `json:"client_files,omitempty"`
}
