package hostjson

// This file is compiled into the guest too, so both sides agree on these layouts. docs/internals/abi.md specifies them.

// A shape describes a type to the host.
type shape struct {
	kind    shapeKind
	foreign direction // in which the guest must convert such a value itself
	apart   bool      // each pointer, slice or string gets an allocation of its own, so that it can be freed alone
	size    uint32
	count   uint32 // of members, or of an array's elements
	spare   uint32 // how many unused values lie at next
	next    address
	element address // the shape of what a pointer, slice, array or map holds
	key     address // the shape of a map's keys
	members address

	slotBytes, valueOffset uint32 // of an entry in a small map; zero if the host is not to read one
}

type shapeKind uint16

// The layouts are Go's, in words of eight bytes.
const (
	boolKind    shapeKind = iota + 1
	intKind               // of any size up to a word
	uintKind              // likewise
	floatKind             // of four bytes or eight
	stringKind            // an address and a length
	bytesKind             // a slice of bytes, in base64
	rawKind               // a slice of bytes that are JSON
	timeKind              // nanoseconds, seconds since the year 1, and zero for UTC
	pointerKind           // an address, or zero
	sliceKind             // an address or zero, a length and a capacity
	arrayKind             // count elements
	structKind            // members, each at its offset
	mapKind               // zero, or the address of its length, a word, the address of its slots, and zero if it is small
	unionKind             // the tag of a member or zero, and a map or the address of any other value
)

type direction uint8

const (
	inDecoding direction = 1 << iota
	inEncoding
)

// A member is a field of a struct, or one of the types that a union may hold.
type member struct {
	shape   address
	name    address
	label   address // the name as it is written: in quotes, and with its colon
	offset  uint32  // for a union, the tag
	options memberOptions

	nameBytes, labelBytes uint32
}

type memberOptions uint32

const (
	omittedIfEmpty memberOptions = 1 << iota
	omittedIfZero
	inQuotes // an integer
)

// A union's first members are what JSON's values are decoded into.
const (
	boolMember = iota
	numberMember
	stringMember
	arrayMember
	objectMember
)

// A hole is work that the host leaves to the guest: a foreign value, a map, or a union that holds none of its members.
// One that is at no address asks for count spare values. If it has a count of entries, it is a lot: it asks for so many arrays of count values.
// The guest answers lots by making them the members of the shape of text, each with a list of its arrays as its values.
type hole struct {
	shape    address
	at       address
	entries  mapEntries // of a map that was decoded
	from, to uint32     // where the value lies in the text, or belongs in it
	flags    valueFlags
	count    uint32
}

// mapEntries are a map's keys and values, in two arrays.
type mapEntries struct {
	keys, values address
	count        uint64
}

type valueFlags uint32

const (
	isAddressable valueFlags = 1 << iota // it was reached through a pointer or a slice, which decides the methods that it has
	isEntries                            // the address is of a map's mapEntries
)
