package state

// A key may have thousands of retained counters, which a put joins into one with as many shares. See journal/bugs/causal/late-adds-scan-all-later-counters.md.

// MaxLabour bounds the Labour of one commit of a push, so that other groups' calls needn't wait long.
const MaxLabour = 30_000

// Labour is about how many retained values and shares the merge of a stream's next write goes through.
func (d *Draft) Labour(s *Stream, w *Write) (count int) {
	const shareBytes = 20
	past := d.asOf(w)
	retains := past.differs()
	for i := range w.Effects {
		e := &w.Effects[i]
		if !onValue(*e) {
			continue
		}
		key := valueKeys + e.Key
		if count += len(d.open(key).tally) / shareBytes; retains {
			all := !isAdd(e) || s.Doubts(w) || d.Repeats(w)
			past.scanOf(key, func(_, value []byte) bool {
				count += 1 + len(value)/(2*shareBytes)
				return all && count < MaxLabour
			})
		}
	}
	return count
}

// scanOf visits the names and values that may be a key's, without decoding them.
func (p *asOf) scanOf(key string, visit func(name, value []byte) bool) {
	p.present.Scan(retainedKeys+key+bigEndian(uint64(p.now)), retainedKeys+key+bigEndian(endOfTime), func(name, value []byte) bool {
		return len(name) != len(retainedKeys)+len(key)+8 || visit(name[len(retainedKeys):], value)
	})
}

// firstOf is of, for one value at most.
func (p *asOf) firstOf(key string) []retained {
	var last string
	few := 4 // nearly always enough to pass those that the write didn't run on
	p.scanOf(key, func(name, _ []byte) bool {
		last, few = string(name), few-1
		return few > 0
	})
	if last == "" {
		return nil
	}
	for _, r := range p.between(key+bigEndian(uint64(p.now)), last+"\x00") {
		if r.key == key {
			return []retained{r}
		}
	}
	found := p.of(key)
	return found[:min(len(found), 1)]
}
