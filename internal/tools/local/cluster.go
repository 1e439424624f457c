// Package local runs a city's nodes as real processes, and injects faults into them.
//
// A Supervisor is the parent of one machine's nodes. A Cluster is any process's handle on them, opened from
// their folder; its faults are requests to the supervisors, so one machine and many work alike.
package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// What a cluster's folder holds, beside a folder for each node. No node's name starts with "_".
const (
	clusterFile = "cluster.json"
	cityFile    = "city.toml"
	privateDir  = "_local"
	logsDir     = "_logs"
)

// Cluster is the content of cluster.json. Its methods are safe for concurrent use.
type Cluster struct {
	Token     string `json:"token"`
	Placement string `json:"placement"`
	// Certificate, in PEM, is what the nodes serve HTTPS with, if they do.
	Certificate string `json:"certificate,omitempty"`
	// Nodes are in the order of City.Nodes.
	Nodes []Node     `json:"nodes"`
	City  *city.City `json:"-"`

	deliver func(supervisor, action string, o order) // set by Couriers
}

// Node is one process of a Cluster.
type Node struct {
	Name   string      `json:"name"`
	Kind   member.Kind `json:"kind"`
	Metro  string      `json:"metro"`
	Domain string      `json:"domain"`
	URL    string      `json:"url"`
	// These describe the latest process, and are empty for a node of another machine.
	PID     int    `json:"pid,omitempty"`
	State   State  `json:"state,omitempty"`
	DataDir string `json:"data_dir,omitempty"`
	Log     string `json:"log,omitempty"`
	// Supervisor is the URL at which its parent takes faults.
	Supervisor string `json:"supervisor"`
	// Machine is its machine's position in the list.
	Machine int `json:"machine,omitempty"`
}

// State is what a node's process is doing.
type State string

// The states. A node that ended by itself has crashed.
const (
	Running State = "running"
	Paused  State = "paused"
	Killed  State = "killed"
	Crashed State = "crashed"
)

// Open reads the folder of a running cluster. Pids are as of now; URLs hold until the cluster stops.
func Open(dir string) (*Cluster, error) {
	path := filepath.Join(dir, clusterFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || folder(dir).abandoned() {
		return nil, fmt.Errorf("no cluster is running in %s: start one with `tagalong up`, or give another --dir", dir)
	}
	if err != nil {
		return nil, err
	}
	c := &Cluster{}
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.City, err = city.Load(filepath.Join(dir, privateDir, cityFile)); err != nil {
		return nil, err
	}
	return c, nil
}

// Node finds a node by name.
func (c *Cluster) Node(name string) (Node, error) {
	i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, fmt.Errorf("the cluster has no node named %q", name)
	}
	return c.Nodes[i], nil
}
