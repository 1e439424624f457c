package admin

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// SwapSetting implements service.Node.
func (s *Service) SwapSetting(name string, old, value []byte, done func(*call.Error)) {
	s.catalog.SwapSetting(name, old, value, done)
}

// RefreshCatalog brings what the node knows up to a read of the root that begins after now.
func (s *Service) RefreshCatalog(timeout time.Duration, done func(*call.Error)) {
	s.catalog.RefreshWithin(timeout, done)
}

// RootOwner gives the node that has just answered this one for the root, or zero.
func (s *Service) RootOwner() member.ID { return s.catalog.RootOwner() }

// RaiseVersion implements service.Node.
func (s *Service) RaiseVersion(to version.Cluster, barred []string, done func(*call.Error)) {
	s.catalog.RaiseVersion(to, barred, done)
}

// SetSetting implements service.Node.
func (s *Service) SetSetting(name string, value []byte, done func(*call.Error)) {
	s.catalog.SetSetting(name, value, done)
}

// needs refuses what a node of an earlier release would not understand.
func (s *Service) needs(least version.Cluster, what string) *call.Error {
	if at := s.mesh.Links.Version; at < least {
		return call.Errorf(call.Conflict, "%s needs cluster version %d, and this cluster is at %d: see `tagalong upgrade`", what, least, at)
	}
	return nil
}
