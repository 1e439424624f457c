package main

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// rafts has no pre-vote and no leader's lease, which is raft's quickest failover.
type rafts struct {
	network
	replicas [][nodes]*replica
	dirty    []*replica
	commits  int
}

type replica struct {
	*raft.RawNode
	log     *raft.MemoryStorage
	group   int
	dirty   bool
	leading bool
}

func newRaft(groups int) cluster {
	c, quiet := &rafts{replicas: make([][nodes]*replica, groups)}, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
	for group := range groups {
		for node := range nodes {
			storage := raft.NewMemoryStorage()
			must(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
			}}))
			raw, err := raft.NewRawNode(&raft.Config{
				ID: uint64(node + 1), ElectionTick: 10, HeartbeatTick: 1, Storage: storage, Applied: 1,
				MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, Logger: quiet,
			})
			must(err)
			c.replicas[group][node] = &replica{RawNode: raw, log: storage, group: group}
		}
		if c.takeOver(group, 0); group%256 == 0 {
			settle(c)
		}
	}
	settle(c)
	return c
}

func (c *rafts) touch(group, node int) *replica {
	r := c.replicas[group][node]
	if !r.dirty {
		r.dirty, c.dirty = true, append(c.dirty, r)
	}
	return r
}

func (c *rafts) committed() int           { return c.commits }
func (c *rafts) move(group, from, to int) { c.touch(group, from).TransferLeader(uint64(to + 1)) }
func (c *rafts) takeOver(group, by int)   { must(c.touch(group, by).Campaign()) }

func (c *rafts) write(node, group int, value []byte) bool {
	r := c.touch(group, node)
	return r.leading && r.Propose(value) == nil
}

func (c *rafts) idle() {
	for group := range c.replicas {
		if c.touch(group, 0).Tick(); group%256 == 0 {
			settle(c)
		}
	}
	settle(c)
}

func (c *rafts) hop() bool {
	type packet struct {
		group int
		data  []byte
	}
	var sent []packet
	for _, r := range c.dirty {
		for r.dirty = false; r.HasReady(); {
			ready := r.Ready()
			must(r.log.Append(ready.Entries))
			for _, m := range ready.Messages {
				data, err := proto.Marshal(m)
				must(err)
				sent, c.bytes = append(sent, packet{r.group, data}), c.bytes+len(data)
			}
			for _, entry := range ready.CommittedEntries {
				if r.leading && len(entry.GetData()) > 0 {
					c.commits++
				}
			}
			r.Advance(ready)
			if n := len(ready.CommittedEntries); n > 0 && ready.CommittedEntries[n-1].GetIndex()%16 == 0 {
				must(r.log.Compact(ready.CommittedEntries[n-1].GetIndex() - 8))
			}
		}
	}
	c.dirty = c.dirty[:0]
	for _, p := range sent {
		m := new(raftpb.Message)
		if must(proto.Unmarshal(p.data, m)); !c.down[m.GetTo()-1] {
			r := c.touch(p.group, int(m.GetTo()-1))
			_ = r.Step(m) // it refuses only what is out of date
			r.leading = r.BasicStatus().RaftState == raft.StateLeader
		}
	}
	return len(sent) > 0
}
