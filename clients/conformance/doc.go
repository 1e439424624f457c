// Package conformance holds every client to docs/guide/clients.md. Its tests drive a client through an adapter, which is a small
// program in the client's own language. See docs/internals/conformance.md.
package conformance
