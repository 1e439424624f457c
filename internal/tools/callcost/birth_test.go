package callcost

func (m *machine) DiskBirth() uint64 { return 0 }
