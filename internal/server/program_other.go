//go:build !linux

package server

func mapSparingly(string) {}
