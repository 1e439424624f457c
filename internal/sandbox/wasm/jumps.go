package wasm

// ShortenJumps sends jumps straight to their targets, where a compiler has sent them through a dispatcher.
//
// Go compiles a function to one loop that starts with a table of its basic blocks. A jump stores its target's number
// in a local and goes round the loop, at the price of an indirect branch and a check of the fuel.
// A jump forwards can leave for its block at once, and a loop that no jump then goes round is only a block.
func (m *Module) ShortenJumps() {
	for i, f := range m.Functions {
		s := shortener{in: f.Body, out: make(Code, 0, len(f.Body)+32), nesting: []*scope{{}}}
		for in := range f.Body.Instructions() {
			s.instruction(in)
			s.last = [2]past{s.last[1], {in.Op, in.Index, in.Value}}
		}
		m.Functions[i].Body = s.out
	}
}

type shortener struct {
	in, out Code
	nesting []*scope
	last    [2]past // the latest is the second
}

// past is what is remembered of an instruction.
type past struct {
	Op    Op
	Index uint32
	Value int64
}

// A scope is a block, loop or if.
type scope struct {
	depth    int
	closed   bool
	loop     *scope // the loop whose start this is, with nothing but void blocks and loops run since
	opcodeAt int    // of a loop
	repeated bool   // some branch goes to it

	// A dispatcher is a loop that starts by branching on a local.
	local   uint32
	targets []*scope
}

func (s *shortener) label(label uint32) *scope { return s.nesting[len(s.nesting)-1-int(label)] }

func (s *shortener) labelOf(target *scope) uint32 { return uint32(len(s.nesting) - 1 - target.depth) }

func (s *shortener) instruction(in *Instruction) {
	switch in.Op {
	case Block, Loop, If:
		opened := &scope{depth: len(s.nesting)}
		if in.Op == Loop && in.Value == Void {
			opened.loop, opened.opcodeAt = opened, len(s.out)
		} else if in.Op == Block && in.Value == Void && opens(s.last[1]) {
			opened.loop = s.label(0).loop
		}
		s.nesting = append(s.nesting, opened)
	case End:
		ended := s.label(0)
		if ended.closed = true; ended.loop == ended && !ended.repeated {
			s.out[ended.opcodeAt] = byte(Block)
		}
		s.nesting = s.nesting[:ended.depth]
	case BrIf:
		s.label(in.Index).repeated = true
	case BrTable:
		labels := s.in.Labels(in)
		for _, label := range labels {
			s.label(label).repeated = true
		}
		if loop := s.label(0).loop; loop != nil && opens(s.last[0]) && s.last[1].Op == LocalGet {
			s.dispatch(loop, s.last[1].Index, labels)
		}
	case Br:
		if target := s.shortcut(s.label(in.Index)); target != nil {
			s.out = s.out.Op(Br, s.labelOf(target))
			return
		}
		s.label(in.Index).repeated = true
	}
	s.out = append(s.out, s.in.Bytes(in)...)
}

func opens(in past) bool { return in.Op == Block || in.Op == Loop }

// dispatch notes a dispatcher's table, and lets a function that is entered at its start skip it.
func (s *shortener) dispatch(loop *scope, local uint32, labels []uint32) {
	loop.local = local
	for _, label := range labels {
		target := s.label(label)
		if target.loop != loop || target == loop {
			target = nil
		}
		loop.targets = append(loop.targets, target)
	}
	if loop.targets[0] != nil {
		s.out = s.out.Op(I32Eqz).Op(BrIf, labels[0]).Op(LocalGet, local)
	}
}

// shortcut gives the block to which a branch to a dispatcher would lead, if it is known and still open.
func (s *shortener) shortcut(loop *scope) *scope {
	number, store := s.last[0], s.last[1]
	if number.Op != I32Const || store.Op != LocalSet || store.Index != loop.local || number.Value < 0 || number.Value >= int64(len(loop.targets)) {
		return nil
	}
	if target := loop.targets[number.Value]; target != nil && !target.closed {
		return target
	}
	return nil
}
