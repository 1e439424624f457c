package api

import "strings"

// Endpoints lists the routes as "METHOD /path".
func (s *Server) Endpoints() (all []string) {
	for _, r := range s.routes {
		all = append(all, r.method+" "+strings.Join(r.segments, "/"))
	}
	return all
}

// BytesHeld is the memory that requests and sockets have claimed.
func (s *Server) BytesHeld() (requests, sockets int64) {
	return s.requests.used.Load(), s.idle.used.Load()
}
