package sim

var _ = tell(
	story{"an owner's count of failed messages is damaged, and a claim makes it store its seat", posting, func(s *stage) {
		s.write(s.g.Group, "send", argument{Player: early.Function, Key: early.Name})
		s.awaitFailed(1)
		free := s.once(s.owner.stallDisk())
		s.begin(s.owner, s.stranger().invent(s.g, true))
		s.pass(50 * ms)
		s.owner.crashKeeping(0)
		free()
		s.owner.disk.keys.Set(string(slotPrefix(s.owner.disk.seatOf(s.g.Group).Slot))+"l", []byte{0xff})
		s.owner.oldDisk = true
		s.owner.start()
		s.awaitCondemned(1)
		s.deployLater()
		s.awaitGot(early, 1, progressWithin)
	}, []string{"damaged keys are read"}},
)
