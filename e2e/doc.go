// Package e2e tests the tagalong binary from outside: one process for each node, real sockets, real disks.
package e2e
