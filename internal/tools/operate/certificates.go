package operate

import (
	"fmt"
	"time"
)

const certificateNotice = 48 * time.Hour

// noteCertificates leaves the cluster Healthy: its nodes don't use these among themselves, so no restart need wait.
func (h *Health) noteCertificates() {
	const remedy = "renew the files of --tls-cert and --tls-key; the node reads them again by itself"
	for _, n := range h.Nodes {
		if fault := n.Process.CertificateFault; fault != "" {
			h.note("the HTTPS certificate has a fault: "+fault, "mend the files of --tls-cert and --tls-key, or --client-url; the node reads the files again by itself", n.Name)
		}
		which := "the HTTPS certificate"
		if issuer := n.Process.CertificateIssuer; issuer != "" {
			which = fmt.Sprintf("the certificate of %.100q, in the HTTPS chain,", issuer)
		}
		switch expires := n.Process.CertificateExpires; {
		case expires.IsZero():
		case expires.Before(h.Time):
			h.note(which+" has expired", remedy, n.Name)
		case expires.Before(h.Time.Add(certificateNotice)):
			h.note(which+" expires within two days", remedy, n.Name)
		}
	}
}
