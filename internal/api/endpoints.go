package api

import (
	"maps"
	"slices"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/outbound"
	"tagalong/internal/outbound/endpoint"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

const maxEndpointsBytes = 256 << 10 // every node keeps them

func (s *Server) listEndpoints(x *exchange) *call.Error {
	return x.send(Look(x.Context(), s, func(n service.Node) schema.Endpoints {
		table := outbound.ReadTable(n.Setting(outbound.Setting))
		list := schema.Endpoints{Endpoints: []schema.Endpoint{}, Held: table.Held(n.Barrier()), AtEdge: s.cfg.Vault == nil}
		for _, name := range slices.Sorted(maps.Keys(table.Endpoints)) {
			list.Endpoints = append(list.Endpoints, schema.Endpoint{Name: name, Origin: table.Endpoints[name].Origin, Headers: table.Endpoints[name].Headers})
		}
		return list
	}))
}

func (s *Server) setEndpoint(x *exchange) *call.Error {
	if s.cfg.Vault == nil {
		return call.Errorf(call.Forbidden, "%s is an edge, which must see no endpoint's secrets: ask a regional", s.cfg.Self.Name)
	}
	var given schema.EndpointSettings
	if err := x.decode(&given); err != nil {
		return err
	}
	name := x.names[0]
	if err := outbound.CheckName(name); err != nil {
		return call.Errorf(call.BadRequest, "%v", err)
	}
	if len(given.OAuth) > 0 {
		if err := s.needs(x, version.Fourth, "OAuth"); err != nil { // an earlier regional would send no token
			return err
		}
	}
	var shown schema.Endpoint
	err := s.changeEndpoints(x, func(table *outbound.Table) *call.Error {
		settings := given
		if len(settings.SigningSecrets) == 0 {
			settings.SigningSecrets = s.signingSecretsOf(table.Endpoints[name])
		}
		sealed, err := s.cfg.Vault.Seal(settings)
		if err != nil {
			return call.Errorf(call.BadRequest, "%v", err)
		}
		table.Endpoints[name] = sealed
		shown = schema.Endpoint{Name: name, Origin: sealed.Origin, Headers: sealed.Headers, SigningSecrets: settings.SigningSecrets}
		return nil
	})
	return x.send(shown, err)
}

func (s *Server) signingSecretsOf(e outbound.Endpoint) []string {
	if settings, err := s.cfg.Vault.Open(e.Sealed); err == nil {
		return settings.SigningSecrets
	}
	return []string{endpoint.NewSecret()}
}

func (s *Server) removeEndpoint(x *exchange) *call.Error {
	err := s.changeEndpoints(x, func(table *outbound.Table) *call.Error {
		if _, exists := table.Endpoints[x.names[0]]; !exists {
			return call.Errorf(call.NotFound, "there is no endpoint %.80q", x.names[0])
		}
		delete(table.Endpoints, x.names[0])
		return nil
	})
	if err != nil {
		return err
	}
	return s.listEndpoints(x)
}

func (s *Server) releaseRequests(x *exchange) *call.Error {
	barrier, err := Look(x.Context(), s, service.Node.Barrier)
	if err == nil {
		err = s.changeEndpoints(x, func(table *outbound.Table) *call.Error {
			table.Released = max(table.Released, barrier)
			return nil
		})
	}
	if err != nil {
		return err
	}
	return s.listEndpoints(x)
}

func (s *Server) changeEndpoints(x *exchange, change func(*outbound.Table) *call.Error) *call.Error {
	return s.changeSetting(x, outbound.Setting, func(stored []byte) ([]byte, *call.Error) {
		table := outbound.ReadTable(stored)
		if err := change(&table); err != nil {
			return nil, err
		}
		if len(mustJSON(table.Endpoints)) > maxEndpointsBytes {
			return nil, call.Errorf(call.TooLarge, "all endpoints together may take %d KiB", maxEndpointsBytes>>10)
		}
		return mustJSON(table), nil
	})
}
