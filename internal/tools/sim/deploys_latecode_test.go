package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

var _ = deploysStories.tell(story{"a site hears of the deploy that drops a migration before its copy shows that it waits", causal, func(s *stage) {
	player := s.newClient(s.c)
	s.useCopy(s.c)
	s.as(player, s.c, s.put())
	s.pass(time.Second)
	s.drop(anyone, s.c, wire.Update)
	s.as(player, s.c, s.put()) // its site stays open, since its copy never shows this
	s.migrateAt(s.owner)
	last := ask(s.owner.process, (*node.Node).Functions)[1]
	last.Code.Export = "settled kv"
	s.demand("the deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", last.Code, functions[last.Code.Export].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.pass(time.Second)
	s.as(player, s.c, s.dump())
}, []string{"copy overlooks a dropped migration"}})
