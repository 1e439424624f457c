package server

import (
	"errors"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/placement"
	"tagalong/internal/service"
)

// This file holds the place of internal/node, and goes when that package arrives.

type nodeConfig struct {
	Self   member.Profile
	Seeds  []member.Profile
	Policy placement.Policy
}

type nodeNode interface {
	service.Node
	Receive(from string, frame []byte)
	EndTurn() time.Duration
}

func nodeFound(nodeConfig, env.Env) {}

func nodeNew(nodeConfig, env.Env) (nodeNode, error) {
	return nil, errors.New("this build has no node yet")
}
