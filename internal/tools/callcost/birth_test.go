package callcost

import "tagalong/internal/env"

func (m *machine) Watermark() *env.Watermark { return new(env.Watermark) }

func (m *machine) PromiseLog() *env.PromiseLog { return new(env.PromiseLog) }
func (m *machine) DiskBirth() uint64           { return 0 }
