package admin

import (
	"cmp"
	"encoding/base64"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const (
	shardsPerPage  = 64
	partialTimeout = 2 * time.Second // with a shard, in a list that may leave it out
)

// List implements service.Node. If a group may be missing, it gives all that it knows of, and then an error in place of the end.
func (s *Service) List(function, after string, which service.Listing, done func([]string, string, *call.Error)) {
	waiting := parseRecall(after)
	if waiting != nil {
		after = ""
	}
	at, ok := parseCursor(after)
	if !ok {
		done(nil, "", call.Errorf(call.BadRequest, "%q is not a cursor that a list gave", after))
		return
	}
	if at.shard == directory.Shards {
		done(nil, "", call.Errorf(call.NoQuorum, "%s (%s): bring them back or remove them", service.ListMayLack, at.hiding))
		return
	}
	method := directory.List
	switch which {
	case service.DeletedGroups:
		method = directory.ListDeleted
	case service.RevivedGroups:
		method = directory.ListRevived
	}
	read := func(hiding []member.Member, err *call.Error) {
		if err != nil {
			done(nil, "", err)
			return
		}
		if next := s.nextRecall(waiting, hiding); next != nil {
			done(nil, next.String(), nil)
			return
		}
		s.readPage(method, function, 0, at, func(names []string, next cursor, err *call.Error) {
			next.hiding = cmp.Or(at.hiding, namesOf(hiding))
			done(names, next.String(), err)
		})
	}
	s.lanes.Resolve(call.Group{Function: function, Name: function}, call.Caller{}, func(err *call.Error) {
		if err != nil || after != "" || which != service.LivingGroups {
			read(nil, err)
			return
		}
		s.catalog.Refresh(func(unread *call.Error) { // for the key, and for nodes that have just joined
			switch {
			case s.catalog.Mints() && !mutant.On("list has no roll call"):
				s.enterAll(function, s.awaited(waiting), read)
			case unread != nil:
				read(nil, call.Errorf(call.NoQuorum, "the root is out of reach: %s", unread.Detail))
			default:
				read(nil, nil)
			}
		})
	})
}

// readPage reads some shards, and leaves out the groups at one level.
func (s *Service) readPage(method, function string, except call.Level, at cursor, done func([]string, cursor, *call.Error)) {
	answers := make([]*route.Answer, min(shardsPerPage, directory.Shards-at.shard))
	awaited, options := len(answers), route.Options{}
	if at.partial {
		options.Timeout = partialTimeout
	}
	for i := range answers {
		request := directory.Request{Group: state.Group(function + "/"), From: at.from, Entry: directory.Entry{Level: except}}
		c := &route.Call{Group: directory.Shard(at.shard + i), Method: method, Argument: wire.Encode(&request)}
		s.lanes.Send(c, options, func(a *route.Answer) {
			answers[i] = a
			if awaited--; awaited == 0 {
				done(joinPages(at, answers))
			}
		})
	}
}

// Remains implements service.Node.
func (s *Service) Remains(group call.Group, done func([]byte, *call.Error)) {
	s.lanes.Remains(state.GroupOf(group), func(archive []byte, err *call.Error) {
		if birth, shaped := minted.Parse(state.GroupOf(group)); shaped && err != nil && err.Code == call.RequestExpired {
			archive, err = state.DroppedRemains(birth.Level).Bytes(), nil
		}
		done(archive, err)
	})
}

// joinPages keeps the names before the first that any shard has left unread, so one name says where they all go on.
// Names are spread evenly over the shards, so few are read twice.
func joinPages(at cursor, answers []*route.Answer) (names []string, next cursor, err *call.Error) {
	pages, next := make([]directory.Page, len(answers)), cursor{shard: at.shard + len(answers), partial: at.partial}
	for i, a := range answers {
		page := &pages[i]
		if a.Absent || a.Err != nil && at.partial {
			continue
		}
		if a.Err != nil || wire.Decode(a.Result, page) != nil {
			return nil, cursor{shard: directory.Shards}, call.Errorf(call.NoQuorum, "shard %d of the directory is out of reach", at.shard+i)
		}
		if page.Next != "" && (next.from == "" || page.Next < next.from) {
			next.shard, next.from = at.shard, page.Next
		}
	}
	for _, page := range pages {
		for _, group := range page.Groups {
			if next.from == "" || group < next.from {
				names = append(names, group.Public().Name)
			}
		}
	}
	return names, next, nil
}

// cursor is where a list goes on.
type cursor struct {
	shard   int
	from    state.Group
	hiding  string // the nodes that may hold groups which the list lacks
	partial bool   // it leaves out the shards that don't answer
}

var cursorAlphabet = base64.RawURLEncoding

// String is empty at the end of a whole list.
func (c cursor) String() string {
	if c.shard == directory.Shards && c.hiding == "" {
		return ""
	}
	prefix := ""
	if c.partial {
		prefix = service.PartialList
	}
	return prefix + strconv.Itoa(c.shard) + "." + cursorAlphabet.EncodeToString([]byte(c.from)) + "." + cursorAlphabet.EncodeToString([]byte(c.hiding))
}

func parseCursor(text string) (_ cursor, ok bool) {
	text, partial := strings.CutPrefix(text, service.PartialList)
	if text == "" {
		return cursor{partial: partial}, true
	}
	number, rest, _ := strings.Cut(text, ".")
	first, second, _ := strings.Cut(rest, ".")
	shard, badNumber := strconv.Atoi(number)
	from, badFrom := cursorAlphabet.DecodeString(first)
	hiding, badHiding := cursorAlphabet.DecodeString(second)
	c := cursor{shard, state.Group(from), string(hiding), partial}
	return c, cmp.Or(badNumber, badFrom, badHiding) == nil && shard >= 0 && shard <= directory.Shards && c.String() != ""
}
