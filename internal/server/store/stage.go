package store

// stage gathers small writes on their way into the newest layer. Finding a key there is two waits for memory, one after the other,
// but the processor can wait for those of many keys together.
type stage struct {
	writes [64]write
	count  int
	bytes  [8 << 10]byte // of their keys and values
	used   int
	warmed byte // keeps the reads that only fetch memory
}

type write struct {
	op         op
	hash       uint32
	key, value []byte
}

// add may leave the write out of the layer until settle.
func (s *stage) add(l *layer, op op, key, value []byte) {
	size := len(key) + len(value)
	direct := op == opDeleteRange || size > len(s.bytes)/4
	if direct || s.count == len(s.writes) || s.used+size > len(s.bytes) {
		s.settle(l)
	}
	if direct {
		l.apply(op, key, value)
		return
	}
	both := append(append(s.bytes[s.used:s.used], key...), value...)
	s.writes[s.count] = write{op, l.hash(key), both[:len(key)], both[len(key):]}
	s.count, s.used = s.count+1, s.used+size
}

// settle must come before any other use of the layer. A nil stage has nothing to do.
func (s *stage) settle(l *layer) {
	if s == nil || s.count == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	writes := s.writes[:s.count]
	var first [len(s.writes)]indexed
	for i := range writes {
		first[i] = l.index[int(writes[i].hash)&(len(l.index)-1)]
	}
	for i := range writes {
		if first[i].hash == writes[i].hash && first[i].key != nowhere {
			// A key's value usually follows it.
			k := l.cell(first[i].key)
			s.warmed += k[0] + k[min(len(k)-1, 2*cellHeaderBytes+len(writes[i].key)+len(writes[i].value))]
		}
	}
	for i := range writes {
		l.put(&writes[i])
	}
	s.count, s.used = 0, 0
}
