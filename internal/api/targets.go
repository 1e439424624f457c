package api

import (
	"net/url"
	"path"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// A targetGroup is an element of Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// listTargets includes the nodes that are out, so that Prometheus finds them down. It would take its token to a revoked one too.
func (s *Server) listTargets(x *exchange) *call.Error {
	members, err := Look(x.Context(), s, service.Node.Members)
	groups := []targetGroup{}
	for _, m := range members {
		if u, err := url.Parse(m.URL); err == nil && u.Host != "" && m.Standing != member.Removed && !s.cfg.Host.Revoked(m.Name) {
			groups = append(groups, targetGroup{[]string{u.Host}, map[string]string{
				"__scheme__": u.Scheme, "__metrics_path__": path.Join("/", u.Path, "metrics"),
				"instance": m.Name, "node_kind": string(m.Kind), "node_metro": m.Metro, "node_domain": m.Domain, // some metrics have their own "kind"
			}})
		}
	}
	return x.send(groups, err)
}
